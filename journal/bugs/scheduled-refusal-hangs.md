# Under a schedule, a refusal waited out an outage of the replicas

**Found by** an independent record of requests.

**How it showed.** Requests that were turned away as two replicas froze got no byte for 25 s.

**Cause.** A refusal has no time of admission, so it looked like an old answer that should wait.

**Fix.** Without a majority, refusals fail with the latecomers.

**Cost.** None.

**Test.** `TestAScheduledRefusalDoesNotWaitForAMajority`, in `test/link`.
