# A moved tap went on opening lanes while it drained

**Found by** an independent test of the operator's tools.

**How it showed.** With the shipped flags, the old process ran for 15 seconds more, and it and its successor kept ending each other's lanes. Most requests failed, and the link got findings.

**Cause.** An amendment stopped a tap just as SIGTERM does.

**Fix.** A tap whose key or address has been changed opens no lane, does not linger, and drains for at most a second.

**Cost.** Its answers under way are cut after that second.

**Test.** `TestAMovedTapLeavesAtOnceHoweverLongItWouldDrain`.
