# An old retention key could not be dropped after seven epochs

**Found by** runs of real processes with epochs of 5 s, 12 vaults in 3 racks, one rack wiped, and agents' calls at a
pace of 100 tokens a second. That load ended about when the last gateway restarted.

**How it showed.** In three runs, `keys retention drop` still refused 16 or 17 epochs after that restart. Nothing was
lost. In two runs with no pace, the key was dropped within eight epochs.

**Cause.** One fault, and one delay that the documents left out.

1. For each stream in a file, a vault knew only the lowest `Needs` and the last limit. So an expired recipe held the
   floor down until the file's last recipe expired. A long answer's renewals are small, and kept arriving in one file.
   In the third run, one file had recipes that needed epochs 26 to 36, and the old key's last pack was of epoch 32.
2. While a tap [pads](../padding.md) an answer that has ended, the lane's watermark stands still, since the repeats
   rest on the last frame. That can take twice as long as the answer did. In the third run, the files show that the
   watermark stopped for a minute from about when the last long answers ended. That fits, but the tap was not traced.

**Fix.** A file's span keeps the highest limit for each `Needs`, so the floor follows the unexpired recipes exactly.
Finishing the file sooner would still have kept the packs for another `hold`.
In one more such run, the key was dropped after 59 s, or 12 epochs, and all 626 samples matched.

The second was [removed later](padding-holds-up-pruning.md), by having a gateway renew answers that have ended, which
changes the protocol. Paddings that overlap keep the watermark of the first. So a chain of them might hold up pruning for
longer. Answers of 3.3 s every 0.4 s did not show that: vaults held 49% of what was written, with or without a change that breaks the chain.

**Wrong guesses.** The allowance for renewals never ran out in a traced run on the fake clock. The audit was not behind:
every vault had pruned for the latest epoch.

**Cost.** 16 bytes of memory for each `Needs` of a stream in a file. Nothing stored or sent changes.

**Test.** `TestTheFloorFollowsEachRecipeOfAFile` and `TestAnOldKeyCanBeDroppedInTimeWhileRecipesTrickleIn` fail without
the fix. `TestPaddingHoldsUpPruningForAtMostTwiceItsAnswersTime` pins the delay.
