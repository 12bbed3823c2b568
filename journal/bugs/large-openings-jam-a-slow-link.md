# Large openings jammed a slow link for good

**Found by** an independent test of the verdicts.

**How it showed.** Eight requests of 7 MB, and 20 Mbit/s to the replicas or to the checkers. After 200 s nearly 500 MB had crossed the link, and no large opening had arrived.

**Cause.** A call was sent again every 5 s, and all its copies were dropped after a minute. Vaults turned to other taps after 1.5 s, and a put between replicas had 10 s. No timer allowed for the bytes.

**Fix.** Every call to the replicas measures its request, and is told of a large reply. It turns to another node only after the time that its bytes take at 256 kB/s, and gives up at an eighth of that rate. Its checks of the replica go on another connection: a first fix left them behind the upload, where they timed out and the jam stayed. Taps' and replicas' timers do likewise. A replica learns a blob's size before it fetches it, and a checker fetches 8 MB at a time.

Watching the bytes move was not chosen: a replica is silent while it passes an upload on, and a liar can trickle.

**Cost.** A lying replica can hold a call for 4 s more for each megabyte, and for about two minutes at most.

**Test.** `TestALargeUploadIsNeitherDoubledNorTimedOutOnASlowLink`.
