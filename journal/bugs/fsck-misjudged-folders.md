# `fsck` passed a killed vault without its shards, and misjudged other roles' folders

**Found by** an independent test of a deployed site.

**How it showed.** A deleted or halved newest file, a damaged amended.toml and a damaged log of roots all gave 0. A sound replayer's folder gave 2.

**Cause.** An active file has no index to compare with, and the other files were not read.

**Fix.** A tally beside each active file says how many shards it had a quarter of a second ago. `fsck` also reads amended.toml and the log. It still skips the office's caches and a replica's `ticks`, which check themselves when they are read.

**Cost.** One small unsynced write for each active file and tick.

**Test.** `TestCheckFindsLossesInTheFileThatAKilledVaultWasWriting`, `TestFsckJudgesTheFoldersOfOtherRoles`.
