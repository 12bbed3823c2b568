# A moved tap was restarted on its old host, and the two ended each other's lanes

**Found by** an independent test of the operator's tools.

**How it showed.** The shipped unit restarted the old process, which took the new address for its own. Each of the two opened 32 lanes in 28 seconds, and a third of the requests failed. A moved replica ran twice in the same way.

**Cause.** A moved node keeps its key, and binds every interface, so nothing told it that it was on the wrong host.

**Fix.** A node whose host an amendment has changed starts if the new address is its machine's. Otherwise it refuses to start if its accord.toml has the old address, or if that address is its machine's and it has no `--listen`. The status is 3, which the unit does not restart, only if the old address is its machine's and the new one is known not to be. A failed look-up is tried again. Behind a forwarder, with the amended accord, nothing tells the two hosts apart, so the guide also says to disable the old unit.

**Cost.** A node that is moved to an address which is forwarded to it needs the amended accord.toml.

**Test.** `TestAMovedNodeStartsOnlyOnItsNewHost`.
