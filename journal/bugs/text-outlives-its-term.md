# Text stayed for as long as the newest in its file

**Found by** an independent test of the vaults.

**How it showed.** A prompt of 13 KB stayed four or five epochs beyond its term, if it was renewed or stored late while an agent used the site. After two racks got new disks, old text stayed for nearly a second hold.

**Cause.** Only whole files were pruned. Renewed and late prompts share files with agents' chunks, and rebuilt shards share them with new writes.

**Fix.** A file that still has expired text an epoch after it first had some is [copied without it](../sifting.md).

**Test.** `TestTextGoesWithinAnEpochOfItsTermWhateverSharesItsFile`, `TestAChatGoesFromAFileWhoseChunksStayAndSoDoChunksBelowTheFloor` and `TestARefilledVaultKeepsOldTextNoLongerThanTheOthers`.
