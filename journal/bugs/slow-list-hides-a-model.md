# A slow list of models hid an undeclared one

**Found by** an independent test of the probes.

**How it showed.** A front paused for 22 s within its list of models, for everybody, and sold a model that came after the pause. Coverage held.

**Cause.** A probe hangs up on a body that has not grown for 15 s, and customers wait for ten minutes. The half list counted as harmless, like one whose connection broke.

**Fix.** A list on which the checker itself hung up is odd.

**Test.** `TestAListOfModelsThatOutlastsItsProbeIsOdd`.
