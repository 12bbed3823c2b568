# One client could crash both of a model's servers

**Found by** an independent test of fleets.

**How it showed.** Two fatal requests, together or in turn, left the other clients no server.

**Cause.** A client is confined only from its second crash, and by each gateway alone.

**Fix.** While a pool has a regular client, new ones leave one server alone, the same at every gateway. After a crash, the least trusted client whose request had not begun is kept off the last server, until the other is back. Gateways tell each other 14 bits of its identity.

A known client with up to a quarter of the regular's trust leaves one server alone too. A hash of its key chooses which, so that many such clients still load all servers evenly.

**Cost.** A small client has one server fewer, and may lose its cache once, when it becomes known. With two servers, an ordinary crash can give that client 429 until the restart. Two attacks are left, each until the strikes stop it. Two known keys, or one with much trust, can reach all servers at once: whatever lets several clients use every server lets one with their keys do so. And a request that kills after its first token is resumed on the last server, since it looks just like any answer on a machine that fails.

**A second key.** A second new key, three seconds after the first, still crashed the last server. Barring all new clients until the restart stopped it, but refused the innocent, and failed `TestOneCrashUnderANewClientDoesNotBarTheOthers`. One harmless request beforehand also got the key past it.

The two tests send the same requests, so the only thing that passes both is to make the request wait. A client that resembles the suspect now waits for the crashed server, for as long as it might in any server's queue. That replaced the two seconds' bar, and the later refusals of all new clients.

| Who waits | Result |
|---|---|
| Requests with the suspect's prompt | Not built. One changed byte gets past it |
| Every small client, at any crash | Not built. A busy server always has some request that it has not begun, so every death has a suspect |
| Clients with under three answers, if the suspect is one; every small client from the second crash in an hour | Built, and wrong. We guessed that new clients are few. An independent test killed one server under traffic that was half from occasional keys, and 334 requests of 569 waited for up to 62 s |
| **The same, but only where under eight clients were new in five minutes; every small client for an hour after two servers have crashed in a row** | Chosen. A new client at a crash is telling just where new clients are rare, and there it costs little to hold them |

That test also found an older cost. With three equal customers, an ordinary death barred one of them for the whole outage: 184 requests of 550. So a client with over a quarter of the regular's answers is no longer barred, unless it has two strikes. It could always reach both servers at once.

**What no design removes.** Nothing shows that a request is fatal before it runs, nor that two keys have one owner. So if the last server takes some client's request, it takes that of a second key with the same history. Only holding everybody back keeps it up, and that is the outage itself. So where new clients are common, or keys have a history, two keys can crash both servers once in an hour. Two keys on different sides can also strike at the same moment.

**Test.** `TestOneOfTwoBusyServersDiesAndHoldsUpHardlyAnybody`, `TestOneClientCannotCrashBothOfTwoServers`, `TestASmallKnownClientCannotReachBothServersAtOnce`, `TestNewClientsHaveBothServersIfTheyCrashNeither`, `TestAClientWithTwoKeysCannotCrashBothOfTwoServers`, `TestManyKeysWithAHistoryCrashTheLastServerOnlyOnce`, `TestOneCrashDelaysNoClientWithAHistory` and `TestAClientWaitsForARestartNoLongerThanForAToken`.
