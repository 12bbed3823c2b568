# Bundles were moved before the note of where they went was durable

**Found by** a reading of how chapters are filled.

**How it showed.** A replica deleted a chapter's blobs while its note was only in memory. After a power cut nothing would lead to those bundles, for `fsck` or a reader, until the replica had filed the chapter again.

**Fix.** It syncs its facts before it deletes a blob.

**Test.** `TestAChapterIsNotedOnTheDiskBeforeItsBlobsGo`, in `internal/replica`. `TestAPowerCutOfAllReplicasWhileTheyFileLosesNothing` tries five moments, and passed once with each of the first 51 writes.
