# Under overload or a flood, other clients timed out or were kept out (open in part)

**Found by** the benchmarks and the flood tests.

**How it showed.** At 50,000 requests a second, tens of thousands outlasted their clients' two seconds, and hardly any were refused. A flood whose clients stay can take every connection, call or place for a large body. Probes fail with the rest, which leaves coverage unconfirmed. Nothing is lost, and nobody is accused.

**Cause.** A tap refused only at `--max-rate`, at its quota, or when its gateway or its own server was full. It knew no client from another.

**Fix.** [Taps refuse by the predicted wait, and take places from the client that holds most](../admission.md). [An outside engine's](../engine-overload.md) came later. So did [that of a tap's own processors](../tap-overload.md), whose onset still makes some clients wait.

**Cost.** An operator can have requests refused by being slow, as it could by stating a small capacity. Such refusals are counted as `shed`, and excuse no probe. A client that holds an eighth of a full tap's places can have a call cut.

**Test.** `TestWithNoRateSetAnOverloadIsRefusedBeforeClientsTimeOut`, in `test/link`, with the same scenario, and `test/overload`. In `TestAFloodOfClientsThatStayLeavesRoomForAnother`, in `core/api`, the newcomer now has another address. It had the flood's address and no key, so it could have got in only if every request of the flood could end another's call. The request that `TestASlowGatewayHasNothingRefusedUntilItIsFull` expects to be refused now has the key that filled the gateway, since another would be let in.
