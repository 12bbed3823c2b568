# Replicas that were restored with their memory closed a stopped tap's lane

**Found by** reading the limits.

**How it showed.** It has not been run on virtual machines. Three reverted replicas would close the lane of a tap that is down, without the records that only it has.

**Cause.** They had no cold start, and compared bookmarks only after one.

**Fix.** A bookmark that is later than any this process has made, from a node that it has already heard, begins a cold start. [That can still be missed](../what-a-restore-can-still-lose.md).

**Test.** `TestReplicasThatHaveForgottenTheirOwnBookmarksAwaitAStoppedTapsRecords`, which makes those bookmarks itself.
