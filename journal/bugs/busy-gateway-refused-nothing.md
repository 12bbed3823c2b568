# A gateway that was short of processor time refused nothing, and then cut streams

**Found by** an independent test of overload.

**How it showed.** Behind engines with room for all, two gateways got twice the streams that they could read. First tokens took 10 to 33 s, on another link too. Up to 695 streams were cut, and thousands of refusals were charged to the operator.

**Cause.** A gateway said that it had begun each request at once, so the tap's queue for it was always empty. Only the stand-in could make requests wait.

**Fix.** While its rounds are late, a gateway begins only four requests in each, and the links take turns. The taps then refuse. [The measurements](../busy-gateway.md).

**Test.** `TestAGatewayThatIsBehindBeginsFewAndItsTapRefusesTheRest`.
