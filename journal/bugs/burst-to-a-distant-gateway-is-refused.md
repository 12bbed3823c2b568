# A burst to a distant gateway was refused

**Found by** an independent test of overload, before the tap's queue was released.

**How it showed.** A tap's only gateway was a round trip of 70 ms away. The link carried 300 requests a second, and every three seconds a burst of 400, far below its capacity. A third got 429, and 43% did at 150 ms. The last release served all.

**Cause.** The queue takes what has begun since its oldest joined for the server's capacity, once that one has waited for 50 ms. But every request waits so long for a distant gateway, which is idle meanwhile. So the rate of arrivals passed for the capacity, and the first refusal kept the queue short for the next.

**Fix.** For a gateway, the oldest must also have waited 25 ms beyond the least wait that the connection has ever had. An overload of a distant one is thus found about a round trip later. We first went by the recent least wait, but then a near gateway that was behind passed for a distant one, and its refusals took seconds.

**Test.** `TestBurstsToADistantServerAreNoOverload`, which had gone with the earlier controller.
