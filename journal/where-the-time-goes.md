# Where the time goes at full size

## The questions

One machine of 32 cores carries about 2,500 paced chats a second, and its nodes share one kernel and one disk. So it cannot answer these.

1. Does the Accord's load, 40,000 chats a second on 64 links at 50 tokens a second, now get at most 25 ms added at p99? [It got 34](last-runs.md), and the audit took 80 cores.
2. Where do the added time and the cores go, beside the least that these machines could need, and why are the slowest links slowest?
3. What gives way first beyond that load?
