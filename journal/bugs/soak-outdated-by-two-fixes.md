# The soak called two correct behaviours violations

**Found by** an hour of the soak, with amendments and every scenario. The short soak of the gate has neither.

**How it showed.** In `bare-majority` it reported 90 violations of P1 and of catching up, because a replica on an old copy served while one of four was dead. After any amendment, it called every exported finding "not a finding".

**Cause.** Two fixes had changed the rules, and the soak's own copy of them was left behind. [Half of four replicas can now bring a third up to date](one-dead-and-one-crashed.md), and the replica's log showed that they had.
And [a finding's file now carries the amendments](finding-unsound-after-amendment.md), as the specification says.

**Fix.** The soak allows catching up from half, and still requires a majority for an empty disk. With three or five replicas nothing changes. With four or six, `bare-majority` now requires that the old copy catches up and does not resume,
that service and the audit go on, and that an empty disk then stays unready. The verifier reads the second form of a finding, and checks each amendment in it.

**Cost.** The soak no longer objects if a damaged disk, or an empty one that was started twice, catches up from half. It cannot know whether the replica saw the damage.

**Test.** `TestHalfOfTheReplicasAreEnoughOnlyForADiskThatIsNotEmpty` and `TestAnAmendmentNeedsBothPartiesAndRetiresAKey`, in `test/promises`, and the long `TestPromisesHoldInEveryScenario`.
