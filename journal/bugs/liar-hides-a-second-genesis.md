# A lying replica can hide a second genesis

This bug is open. A partial fix was built and ran, but is not in the code.

**Found by** a review of what the documents called limits.

**How it shows.** Before the first seal, all four replicas and the tap lose their disks, and `genesis` is run again. If one replica gives the same id in both foundings, the others serve without the first records.

**Cause.** Two lists of [founders](../reminders.md#naming-the-founders) count as one history if they share any id, and a replica takes ids on one disk's word. So a liar can reuse its own id, bring in the old history's, or swell the lists until they count as none.

**The attempt** had three rules:

1. Lists are of one history only if they share two ids, or all of one list's.
2. If three disks remember founders, or all of four or more name some id, a replica keeps only the ids that two disks name, provided that there are two. The last two honest founders to catch up are always among them.
3. If one disk remembers founders, all others hold a genesis, and it accepts fewer than two of those, nobody catches up.

On the fake clock, all three honest replicas then stopped under each of the three lies. The other tests of geneses passed, with `TestFalseFoundersStopNoReplica`. It was not run on separate processes.
A first version ignored a swollen list altogether. Nothing was then named twice, and that lie still worked.

**What it did not fix.** With two geneses and two empty disks, the liar still hid the loss. An empty disk that hears two different lists cannot tell which is honest.

**Why it was left out.** The first rule changes what a signed field means, and it was not ready when this release's formats were fixed. The other two do not help alone, since nothing shows that a liar's own id is old.

**Test.** `TestALiarCannotHideASecondGenesisOnEveryReplica` is expected to fail.
