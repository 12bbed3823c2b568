# A link that answers few streamed probes can keep its coverage (open)

**Found by** an independent test of [the fix for probes that are held until a gap](probes-held-until-a-gap.md).

**How it showed.** A front kept three streamed requests in four waiting, and passed the others to the tap. Every 36 s it hung up on those that it held, and then let some receipts through. Coverage held throughout. Before [slow probes were counted when they end](slow-model-fails-probes.md), the standing said that probes were failing.

**Cause.** A link is failing only once failures have been ahead for `silence`, and these all come in one moment. One receipt ends a form's wait.

**Fix.** None yet. A period could be unconfirmed if two checkers each had more than some share of their probes fail. The reports have those counts.

**Cost.** None.

**Test.** `TestALinkThatAnswersFewStreamedProbesDoesNotHold`, in `test/coverage`, which is expected to fail.
