# A power cut could take a vault's note of what it had pruned

**Found by** `TestAnEpochThatOnlyTheVaultsKnowToBeAuditedIsNeverMissed`, which failed in about one run of five.

**How it showed.** The inspection went back to old disks, two vaults lost theirs, and the third lost power. [The pruned epoch was drawn again](pruned-epoch-drawn-again.md), and an honest operator got eight missed reveals.

**Cause.** A vault notes each settled epoch in a new file, and deletes the one before. It synced the new file, but not its name. So a power cut could leave neither.

**Fix.** It syncs the folder too, before it deletes the old file or prunes.

**Cost.** One more sync on each vault in each epoch.

**Test.** `TestTheNoteOfASettledEpochOutlivesAPowerCut`, in `internal/operator/vault`.
