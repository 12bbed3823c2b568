# A tap's limits on memory ignored its machine, and large bodies took nodes beyond 1 GiB

**Found by** an independent test of overload, and a review of the design.

**How it showed.** 24 bodies of 30 MB took a tap to 1,166 MiB and a gateway to 1,085. A tap's limits added up to over 4 GiB in a container of any size.

**Cause.** The limits were constants. And the collector let garbage grow as large as all that was in use, though large bodies cost it nothing to look at.

**Fix.** The limits are [shares of the process's memory](../one-queue.md#memory), and bodies add at most 192 MiB of headroom. The same load now takes the tap to 567 MiB, and the gateway to 805.

**Cost.** A tap with under 16 GiB refuses large requests sooner, and one with under 4 GiB has fewer calls and connections.

**Test.** `TestTheLimitsOnMemoryFollowWhatTheProcessMayHave` and `TestLargeBodiesAddLittleHeadroom`.
