# A path that lost the vaults' large packets gave reveal-missed

**Found by** an independent test of recorded histories.

**How it showed.** Packets of over 3,000 bytes from vaults to taps were dropped. Within 23 s nearly every sample was missed, while every request was answered.

**Cause.** The vaults' polls are small, so they ran the deadline while no opening could get through.

**Fix.** A vault that holds an opening [never gives it up](deadline-runs-without-vaults.md).

**Cost.** None beyond that rule's.

**Test.** `TestVaultsWhoseOpeningsReachNoTapMissNothing`.
