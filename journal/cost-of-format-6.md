# What the fixes of format 6 cost

Leases, the sharing of room, bookmarks, tenures and the new digest all touch a request's path or the replicas' work. We wanted to know their sum before changing the path for speed.

`tapseal bench --rate 20000 --duration 10s --peers none --binary PROGRAM`, with the generator of 4a1dc81e for both builds, in turn, on a VM of 32 EPYC cores that ran nothing else. No request was lost, and all 36 samples of each run matched.

| | bab205ae | 4a1dc81e |
|---|---|---|
| Added at p99, ms | 32.0‡, 24.5, 19.5 | 20.9‡, 16.7, 19.5 |
| Added at the median, ms | 12.8‡, 10.4, 10.7 | 11.1‡, 10.0, 10.8 |
| Added cores | 8.6‡, 7.7, 7.7 | 8.0‡, 7.4, 8.0 |
| A tap's µs for a request | 299‡, 286, 287 | 296‡, 278, 287 |
| Stored for each new byte | 0.71 | 0.71 |

‡ The host stole over half a core.

The ranges overlap, so we claim neither a cost nor a gain. The cheaper digest saves about 0.25 µs a token, but these answers are not paced, and have few pieces.
