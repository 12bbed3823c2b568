# One absent node, or the checkers' engines, stopped every link within 20 minutes

**Found by** independent tests under stress, and of running a site.

**How it showed.** After a power cut, all nodes started but one. The links served for `epoch` and `overdue`, and then refused everybody. With two checkers' engines down, every request got 503 after `overdue`.

**Cause.** Service stopped for any late seal, and for any model that could not be replayed, whoever was at fault.

**Fix.** [The audit waits, and the links go on](../serving-while-late.md), for up to the policy's `patience`.

**Cost.** A cheat can be caught up to a day later, and the standing is unconfirmed meanwhile. The vaults must hold all that is served in that time. An absent office now stops the links after a day, even if they have room.

**Test.** "Links serve without one node after every node has restarted" (a test that has since gone), "Links serve while reveals wait for two checkers" (a test that has since gone) and `TestLinksServeWhileTwoCheckersEnginesAreDown`. A cheat claims the excuse in "A cheat is caught once the seal has stopped waiting" (a test that has since gone), "Service is extended only so far" (a test that has since gone), "A wait that is over excuses no other delay of the seal" (a test that has since gone) and `TestAnAbsentCheckerDoesNotExcuseWithheldOpenings`.
