# A batch of requests with several choices was refused as overload

**Found by** a reading of [the fix for batches](batch-taken-for-overload.md), and then a simulation.

**How it showed.** On an idle server with four slots, 12 or 14 workers that each asked for 16 choices sometimes had over a third of their requests refused. Beside 64 workers with three choices, another client was always refused. One request alone never was, even with 128 choices.

**Cause.** One client's first 64 requests do not count as overload, but each choice or prompt counted as a request.

**Fix.** An exchange's later choices count towards the expected wait, and not towards overload.

**Cost.** Overload by such requests makes clients wait longer before they are refused, up to the engine's timeout.

**Over 64 workers** that started one by one were still refused. Allowing 1,024 served 128 workers, but `TestAServersOverloadIsRefusedAtOnce` then failed: nothing was refused, and the wait doubled.
The two tests differ in the size of their servers. So the allowance is now 32 for each request that the server runs at once, from 64 to 256. [That makes overload from one key wait longer](../engine-overload.md#a-batch-or-overload).
No rule serves every batch. Until its last worker has started, a batch sends the same requests at the same times as an overload from one key. Workers that start together are served.

**Test.** `TestABatchIsServedHoweverManyChoicesItsRequestsHave`, `TestABatchOfOver64WorkersThatStartOneByOneIsServed` and `TestALargerServerTakesALargerBatchButStillRefusesOneKeysOverload`.
