# A tap's totals excused a front's refusals, and not its own

**Found by** a review of the known issues.

**How it showed.** While the replicas lacked room, a tap refused only long prompts. Long probes then failed, and an honest link was unconfirmed. And a front that refused four probes in five passed, as long as the operator flooded its tap.

**Cause.** A refused probe was excused at random, with the share of all requests that the tap had turned away.

**Fix.** It goes by who sent the 429. On a connection that the link's tap signed, it is excused. On any other connection with TLS it is a failure, unless the key is a declared proxy's. There the totals still decide, and a long probe needs only some refusal. The limit of 100 for each receipt stays everywhere, so refusals alone never pass.

**What a cheat gains.** On a signed connection, nothing: the probe did reach the tap. Behind a declared proxy it can have long probes excused by one refusal each, where it needed a flood of its own.

**Why a proxy stays a limit.** A tap could sign each refusal. But the proxy could pass any probe on to a tap that the operator floods, and get a true one. That costs a signature in the tap's cheapest path, and leaves the cheat the same work.

**Test.** `TestLongProbesDoNotFailWhileTheReplicasLackRoom`, in `test/replicas`, and `TestOnlyADeclaredProxysRefusalsAreExcusedByATapsTotals` and `TestATapThatOnlyRefusesProvesNoCoverage`, in `test/coverage`.
The first two failed with every refusal judged by the totals again. In `TestADeclaredProxyCannotRefuseLongProbesWhileItsTapRefusesNothing` a cheat claims the excuse for long probes. It failed with that excuse given for nothing.
