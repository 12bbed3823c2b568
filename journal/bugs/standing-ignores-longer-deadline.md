# The standing called verdicts overdue before the reveals were due

**Found by** an independent test of suspected wrong answers.

**How it showed.** Traffic above the declared volume gave an epoch 142 samples in place of 10, and so a deadline of 71 s. After 22 s the standing was unconfirmed, for verdicts "which are overdue".

**Cause.** The standing and the console used the policy's deadline. The replicas stretch it with the number of samples.

**Fix.** All three use `evidence.RevealWindow`.

**Cost.** None.

**Test.** A case of `TestTheStandingIsThatOfTheWorstClaim`.
