# `status` was well while no tap reached a gateway, or no running gateway had an engine

**Found by** an independent test of a deployed site.

**How it showed.** The next restart, or the update, then failed every request.

**Cause.** It never asked about connections, and counted a silent gateway as a yes.

**Fix.** It names each ready tap that is not connected to a ready gateway, and counts only those that say yes.

**Cost.** One more question for each link and gateway.

**Test.** `TestStatusNamesAGatewayThatItsTapCannotReach`, `TestASilentGatewayDoesNotVouchForAnEngine`.
