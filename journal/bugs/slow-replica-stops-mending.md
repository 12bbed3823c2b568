# One slow replica kept a lost chapter from ever being mended

**Found by** a reading of how chapters are mended, and then a test.

**How it showed.** A replica lost a chapter's file, and two others had it. The fourth answered slowly, and the file never came back.

**Cause.** Mending asked each replica in turn for each epoch, and began again after a minute. With 256 epochs, a quarter of a second for the three calls was too long. A liar could do that, and so could distance.

**Fix.** It asks all at once, for the whole range, and halves that only for a replica with damage of its own. It stops as soon as it has the very reports that the chapter had.

**Test.** `TestASlowReplicaDoesNotHoldUpTheMendingOfAChapter`, in `internal/replica`.
