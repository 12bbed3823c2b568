# Two names with the same weights used each other's servers

**Found by** an independent test of engines and fleets.

**How it showed.** Half of each plan's requests were refused, and half of the basic key's requests for the other plan were answered.

**Cause.** A gateway had one pool for each profile.

**Fix.** It has one for each profile and name. Only a name with no `--engine` of its own uses the others'.

**Cost.** An alias with servers of its own no longer falls back on others.

**Test.** `TestTwoNamesOfOneProfileKeepToTheirOwnServers`.
