# Two names of one profile shared servers, if each gateway had only one

**Found by** an independent test of clients.

**How it showed.** Both names went to the first gateway. So the key for one got 401, and the key for the other got both.

**Cause.** Taps chose a gateway by profile, and a gateway serves a name that it has no servers for as an alias.

**Fix.** A gateway tells the taps which names those are. They send such a name there only if no other gateway is alive that has it.

**Cost.** While those are all dead, the name is an alias again, since no other node knows of their servers.

**Test.** `TestAGatewayTellsForWhichNameItHasOnlyAnothersServers` and `TestANameGoesToTheGatewayThatHasItsOwnServers`.
