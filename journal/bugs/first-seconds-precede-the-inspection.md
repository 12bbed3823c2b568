# An accord's first seconds could read as before the inspection

**Found by** the explorer's test of odd bypasses, with seed 1, in one run of about twenty.

**How it showed.** All four replicas lost power just after the first link was ready. A period with a bypass then stayed unconfirmed: "The inspection had not begun by the end of this period."

**Cause.** Only a replica's watch said when epoch 1 began. The first is made up to 450 ms after the start, and synced later, while a link can be ready after 300 ms. Without it, epoch 1 began at the restart.
It depended on where in the watch's beat the replicas started: a power cut at the link's first moment showed it for 16 of 20 starting times.

**Fix.** A replica notes the date in the same change as the first claim to a lane, so a majority has synced it before anything is served. A replica without a watch begins there. One that has lost its disk takes the date from two others.

**Cost.** One small note.

**Test.** `TestTheInspectionBeginsBeforeAnythingIsServed`. The explorer no longer excuses that answer.
