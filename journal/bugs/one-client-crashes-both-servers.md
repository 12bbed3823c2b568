# One client could crash both of a model's servers

**Found by** an independent test of fleets.

**How it showed.** Two fatal requests, together or in turn, left the other clients no server.

**Cause.** A client is confined only from its second crash, and by each gateway alone.

**Fix.** While a pool has a regular client, new ones leave one server alone, the same at every gateway. After a crash, the least trusted client whose request had not begun is kept off the last server, until the other is back. If it is new, so are all new clients: for two seconds at their first crash in an hour, and until the restart at later ones. We first barred them all that time, and an independent test showed that one ordinary crash then refused every new client. Gateways tell each other 16 bits of its identity.

A known client with up to a quarter of the regular's trust leaves one server alone too. A hash of its key chooses which, so that many such clients still load all servers evenly.

**Cost.** A small client has one server fewer, and may lose its cache once, when it becomes known. With two servers, an ordinary crash can give that client 429 until the restart. Three attacks are left, each until the strikes stop it. A second new key can crash the last server once. Two known keys, or one with much trust, can reach all servers at once: whatever lets several clients use every server lets one with their keys do so. And a request that kills after its first token is resumed on the last server, since it looks just like any answer on a machine that fails.

**Why two keys cannot be stopped.** We tried again to bar all new clients until the restart. That stopped a second new key, and failed `TestOneCrashUnderANewClientDoesNotBarTheOthers`. One harmless request beforehand got the key past it anyway.
Nothing shows that a request is fatal before it runs, nor that two keys have one owner. So if the last server takes any client's request, it takes that of a second key with the same history. Only refusing everybody keeps it up, and that is the outage itself.

**Test.** `TestOneClientCannotCrashBothOfTwoServers`, `TestASmallKnownClientCannotReachBothServersAtOnce` and `TestNewClientsHaveBothServersIfTheyCrashNeither`. `TestAClientWithTwoKeysCannotCrashBothOfTwoServers` is expected to fail.
