# While a name's gateway was away, another name's servers answered for it

**Found by** an independent test of clients.

**How it showed.** That name's keys got 401, and the other name's keys got answers.

**Cause.** A tap took a name for a mere alias whenever no live gateway had servers under it.

**Fix.** It remembers the gateway that last had them, until that says otherwise or leaves the link.

**Cost.** The name gets 503 meanwhile. A tap that opens a new lane during the outage has forgotten.

**Test.** `TestANameGoesToTheGatewayThatHasItsOwnServers`.
