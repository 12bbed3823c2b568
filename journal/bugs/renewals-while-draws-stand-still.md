# Renewals filled the vaults sooner while the office was down

**Found by** a run of the long tests of disk space, which [the fix for long answers](long-answer-stops-pruning.md) had broken.

**How it showed.** With the office stopped, a quiet cluster of paced streams stored 1.2 times its text. The limit is 1, and it had been 0.98.

**Cause.** Long answers were stored again every ten seconds, although nothing can be pruned without a draw.

**Fix.** A tap asks for no renewal while an epoch waits for its draw, and none has been drawn for an epoch's length. The figure is 0.98 again.

**Cost.** After such an outage, a long answer can hold up pruning for an epoch more.

**Test.** `TestAQuietClusterKeepsWithinTheSameLimits`, a long test. It now also runs with the default number of gateways.
