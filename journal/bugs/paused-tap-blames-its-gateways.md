# A tap that had stood still blamed its gateways

**Found by** a check of the promises on a starved host, and then an independent test of the standing.

**How it showed.** After a pause of 3 s, the tap turned requests away as the operator's, and counted that time as unserved.

**Cause.** It took a gateway for dead by the time since its last message, although the tap had not been listening.

**Fix.** [Only the time for which the tap waits for a message counts](../lost-time.md).

**Test.** `TestOnlyTheTimeForWhichATapListensMakesAGatewayDead`.
