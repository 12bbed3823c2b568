# A checker that lacked the new opening key said that it was ready

**Found by** an independent test of the operator's tools.

**How it showed.** The opening key was replaced, and only one checker had been restarted with it. No challenge got a verdict. `tapseal status` called the other two well, and later advised more replayers.

**Cause.** A checker compared its key with the accord only when it started.

**Fix.** Its readiness compares them too, from the moment at which it learns of the amendment. `enact` still wants only one holder, who can hand the key to the others.

**Cost.** None.

**Test.** `TestACheckerThatLacksTheNewOpeningKeyIsNotReady`, in `test/checkers`.
