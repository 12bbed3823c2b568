# Epochs that were never settled get second roots from old copies, unnoticed (open)

**Found by** an independent test of [the seal that vaults keep](old-copies-known-only-to-vaults.md).

**How it showed.** The office was down, so three epochs were published and not drawn. Every disk of the inspection then went back to before them. They were published again without their answers, and `status` said that all was well, although the vaults reached the tap throughout.

**Cause.** A vault keeps only its last settled seal. Taps show vaults a seal only with its draw, so no node that is left has any proof of an undrawn epoch.

**Fix.** None yet. A vault knows the number of the last published epoch, but that is the operator's word, and must not be able to declare the history lost. It would need the cosigned seal. Taps would have to pass each one inward before its draw, and judge those that come back against replicas that may merely lag. That was not built. The open epoch's records would be lost all the same.

**What is left.** [Never restore the replicas' disks from copies](../../docs/operate/replicas.md).

**Test.** `TestEpochsThatWereNeverDrawnGetNoSecondRootsFromOldCopies`, in `test/replicas`, is expected to fail.
