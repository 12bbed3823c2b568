# A restored tap was convicted of a fork, if the proof came before its explanation

**Found by** "A lane that a restored tap opens again is no fork" (a test that has since gone), which failed in 5 runs of 12.

**How it showed.** Three replicas and a tap were restored, and served while the fourth replica was away. The tap used a lane's number again. When the fourth returned with the first history, the honest tap got `lane-forked`.

**Cause.** [A second claim](../bookmarks.md#three-without-the-fourth) excuses such a fork, and only the fourth replica had it. The three asked for its facts once before they saved the fork, and went on if that failed, as it did while their connections were still down. They then measured the fork before the claim arrived.

**Fix.** A replica measures no fork of a lane that was claimed during the wait, until the wait is over. It has copied the absent replica's facts by then. Nothing could be dated during the wait anyway, so a true fork is found no later.

**Test.** That test now passed 20 runs of 20. "A fork is not judged until the absent replicas claims are copied" (a test that has since gone) forces the order, and fails without the fix. "A fork while a replica is awaited is found once it returns" (a test that has since gone) guards the cheat's side.
