# Stalls that were each shorter than `silence` fenced a tap's lane

**Found by** an independent test of overload.

**How it showed.** A tap stood still for 3.8 s at a time, and ran for 0.1 s in between. Its lane was fenced and all its streams were cut, though it was never away for 5 s. Stalls of 2.7 s did that too.

**Cause.** By a reading of the code, the tap could send nothing while it ran, in two ways. It counted its own stall against the replicas, hung up on them after 3 s, and waited 100 ms before it dialled again.
And it skips a heartbeat if it has appended since the last, even if that was before the stall. The next is up to 250 ms away. Either way the replicas saw two stalls as one.

**Fix.** A stall no longer counts as waiting for a replica. After one of 250 ms or more, the tap sends each replica its last head again at once.
It does so only while a majority answers, as with its other keep-alives. So a tap that is cut off from a majority is still found silent, however often it is paused.

**Cost.** One message to each replica after a stall, and no sync of the tap's. It needs the tap upgraded.

**Test.** `TestATapThatHasStoodStillKeepsItsStreamsAndIsHeardAtOnce`, in `core/tap/lanewriter`.
