# A link that answers few streamed probes could keep its coverage

**Found by** an independent test of [the fix for probes that are held until a gap](probes-held-until-a-gap.md).

**How it showed.** A front kept three streamed requests in four waiting, and passed the others to the tap. Every 36 s it hung up on those that it held, and then let some receipts through. Coverage held throughout. Before [slow probes were counted when they end](slow-model-fails-probes.md), the standing said that probes were failing.

**Cause.** A link is failing only once failures have been ahead for `silence`, and these all come in one moment. One receipt ends a form's wait.

**Fix.** A probe that has waited ten seconds at a running tap, and then gets no receipt, counts as broken. Those have a budget that bursts do not escape.

**Cost.** An honest link that keeps three probes of two checkers waiting so long, and then refuses them or crashes, left that period's coverage unconfirmed. So [those waits now have a budget](one-fault-breaks-slow-probes.md).

**Test.** `TestALinkThatAnswersFewStreamedProbesDoesNotHold`, in `test/coverage`.
