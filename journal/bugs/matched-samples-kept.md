# Vaults kept matched text for good if its verdict came late

**Found by** an independent test of the vaults.

**How it showed.** Two checkers were away for 300 epochs. Everything then matched, but 50 samples stayed in `drawn/`, and `tapseal explain` called them pending.

**Cause.** A tap passed on only the verdicts of the last 256 settled epochs. A vault that was away for as long missed its verdicts in the same way.

**Fix.** A tap keeps an epoch until a minute after it has all its verdicts. It also goes round all older epochs, one a second, since it must not ask on a vault's behalf. Replicas answer for an archived epoch that matched without reading its bundle.

**Cost.** One small call a second from each tap to each replica. A vault that returns after more than 256 epochs may wait a second for each epoch that the accord has had.

**Test.** `TestAVaultHearsOfAVerdictHoweverOldItsEpoch`.
