# A gateway that was cut off from the vaults kept its calls

**Found by** an independent record of requests.

**How it showed.** A large call got 503 after 30 s, while the other gateway served later ones.

**Cause.** Taps moved calls only from a silent gateway.

**Fix.** After 3 s a tap also drops one that can store nothing, if another is serving and all its calls can be resumed.

**Cost.** Those calls count against the budgets, like any moved call.

**Test.** `TestAGatewayThatCanStoreNothingLosesItsCalls`, in `test/link`.
