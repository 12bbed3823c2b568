# A lying replica could hide a second genesis

**Found by** a review of what the documents called limits.

**How it showed.** Before the first seal, all four replicas and the tap lost their disks, and `genesis` was run again. If one replica gave the same id in both foundings, the others served without the first records.

**Cause.** Two lists of [founders](../reminders.md#naming-the-founders) counted as one history if they shared any id, and a replica took ids on one disk's word. So a liar could reuse its own id, bring in the old history's, or swell the lists until they counted as none.

**Fix.** Each replica [compares only its own origin](../bookmarks.md#second-geneses), under its own signature. The lists are gone.

An earlier attempt kept the lists, and asked for two shared ids. It stopped the three lies, but not with two geneses and two empty disks: an empty disk that hears two lists cannot tell which is honest.
The first version of this fix had a hole too. A replica drew no origin if the facts had a past, and a liar could bring in an old lane's claim after one honest replica had caught up. Only that one then stopped.

**Test.** `TestALiarCannotHideASecondGenesisOnEveryReplica` showed the bug with a reused id. That field is gone, so its liar now says that its disk has a history, beside three geneses, or one and two empty disks. `TestALiarCannotHideASecondGenesisBehindAnOldLane` failed on the first version of the fix.
