# A server that only refused drew most of the traffic

**Found by** an independent test of real engines.

**How it showed.** One of three servers answered everything with 429. Then 85% of requests were refused, though the others had room.

**Cause.** A server that refuses at once has no load, so it was always the least busy. A refused request went nowhere else.

**Fix.** Such a request has not run, so it goes to another server that has refused nothing in the last second. A server that has refused four in a row gets nothing for a second. None of 133 requests was then refused.

**Test.** `TestAServerThatOnlyRefusesGetsHardlyAnyTrafficUntilItIsWell` and `TestWhileAllServersAreFullARequestIsSentOnlyOnce`.
