# Epochs that were never settled got second roots from old copies, unnoticed

**Found by** an independent test of [the seal that vaults keep](old-copies-known-only-to-vaults.md).

**How it showed.** The office was down, so three epochs were published and not drawn. Every disk of the inspection then went back to before them. They were published again without their answers, and `status` said that all was well, although the vaults reached the tap throughout.

**Cause.** A vault kept only its last settled seal. Taps showed vaults a seal only with its draw, so no node that was left had any proof of an undrawn epoch.

**Fix.** Taps fetch each seal once it is published, and vaults keep the latest, about a second later. It comes without its draw. A vault shows it to any tap that names an earlier epoch. The tap passes it on only if a majority of the replicas, asked afterwards, still lacks that epoch. A vault gets a seal only after a majority has reported it, so the operator alone gains no way to signal.

**Cost.** A tap fetches each seal once more, and a vault syncs its file `seal` when an epoch is published, not when it is settled. The protocol has a new field, and the tap about 40 more lines. A lying replica that got a seal to the operator before publishing it could let that send a bit in each epoch, by making a tap stop for a moment. The limits of [the first fix](old-copies-known-only-to-vaults.md) remain.

**Test.** `TestASealThatWasNeverDrawnStopsReplicasOnOldCopies`, `TestEpochsThatWereNeverDrawnGetNoSecondRootsFromOldCopies` and `TestReplicasOnOldCopiesSealNoEpochAgainThatWasPublishedButNotSettled`, in `test/replicas`.
