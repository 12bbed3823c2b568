# One client could take all of a tap's memory

**Found by** a review of the threat model.

**How it showed.** After one key's large requests, every other's got 429. The same held for long answers, and for a gateway's places on an engine.

**Cause.** Each had one limit for all.

**Fix.** A tap counts each kind of memory by address and by key. Whoever holds over a 256th in other calls cannot have the last part. A gateway has a quarter more room on a server for clients with few requests there. Nobody is evicted, since one free part is enough for a newcomer.

**Cost.** One key can use 84% of each memory. Made-up keys can still take nearly all from others at the same address, since a tap checks none.

**Test.** `TestOneClientCannotTakeAllTheMemoryForLargeRequests`, `TestOneClientCannotTakeAllTheMemoryForLongAnswers` and `TestAClientThatFillsAServerLeavesRoomForAnother`.
