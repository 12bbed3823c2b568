# A fleet behind engines

## The questions

Every earlier run on many machines had the stand-in inside the gateway. One machine of 32 cores cannot carry the Accord's 8.4 million tokens a second, and its nodes share a kernel and a disk. So it cannot answer these.

1. What does the Accord's load cost behind engines that are separate processes, in 0.2.0 and now?
2. Has the added delay fallen from [a median of 21 ms](where-the-time-goes.md#7-the-last-build-every-run-again), and what stands between it and the limit?
3. At 110,000 requests a second, answers and refusals took 2 to 5 s. Do they still?
