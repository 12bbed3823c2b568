# The figures of 0.2.0

These were in the manual of that release. "The last release" is `bab205ae`. Most of these loads have not been timed since.

## Method

- Each figure compares an audited cluster with the *bare server*, which has the same HTTP server and stand-in model, and no audit. nginx and HAProxy stand in front of that server, with eight workers, and audit nothing.
- *Added delay* is the most that is added to the p99 of the first token, of the longest gap, or of the whole answer. *Added cores* are those that the servers keep busy, less the bare server's. Times are in ms.
- The stand-in answers in a millisecond, unless it is *paced* at 50 tokens a second. Clusters have HTTPS, four replicas, real syncs and draws, and some links are much busier than others.
- The last release and this one took turns, in trials of 3 to 10 s on VMs of 32 AMD EPYC cores that ran nothing else. **A cell lists every run,** and a target is met only if all of them meet it. ‡ marks a run from which the host withheld over half a core.

Every sample matched, and no answer was wrong. [The journal](release-timed.md) has each row's flags and other figures, and what stands in the way of each missed target.

## One machine

The machine ran eight links and their clients.

| | Target | Last release | 0.2.0 | nginx | HAProxy |
|---|---|---|---|---|---|
| **40,000 chats a second:** added delay | 25: **missed** | 5,150‡, 837, 727 | 25.3, 26.6, 28.2 | 4.9, 11.3‡, 3.9 | 1,501, 1,698, 1,250 |
| The first token's median |  | 1,036‡, 102, 47.0 | 12.4, 12.8, 12.5 |  |  |
| Added cores | 4: **missed** | 7.5‡, 8.0, 7.7 | 6.7, 6.8, 6.2 | 4.0, 4.5‡, 3.8 | 11.1, 10.3, 10.4 |
| **20,000 a second:** added delay | 12: **missed** | 16.0, 17.1, 16.5 | 15.4, 15.4, 15.7 | 0.4 | 0.6 |
| The first token's median | 6: **missed** | 10.1, 10.2, 9.7 | 9.9, 10.0, 9.6 |  |  |
| Added cores | 3: **missed** | 7.4, 7.2, 6.3 | 4.1, 4.1, 4.4 | 2.6 | 3.2 |
| Bytes stored for each new byte | 0.75: met | 0.71, 0.71, 0.70 | 0.52, 0.51, 0.50 |  |  |
| **500 a second:** added delay | 6: **missed** | 10.0, 14.7 | 14.4, 228‡ | 0.0 | 0.0 |
| The first token's median | 3: **missed** | 4.7, 5.2 | 8.4, 44.2‡ |  |  |
| Added cores | 1.2: **missed** | 3.1, 3.2 | 1.9, 3.1‡ | 0.06 | 0.09 |
| **No load:** cores | 0.2: **missed** | 0.78, 0.82 | 0.74, 1.5‡ |  |  |
| The same, with 64 links | 1: **missed** | 2.4, 2.5 | 2.4, 4.6‡ |  |  |
| **2,000 paced chats a second:** added delay | 25: met | 27.4‡, 19.8, 18.7 | 19.2, 19.7, 19.3 | 46.0 | 119 |
| Added cores | 4.5: **missed** | 6.9‡, 6.7, 6.0 | 4.9, 5.4, 6.1 | 7.6 | 7.9 |
| **2,500 paced:** added delay | 25: **missed** | 29.2, 21.4, 39.9 | 22.0, 20.8, 31.0 | 94 | 654 |
| **5,000 paced, over HTTP/2:** added delay | 25: met | 24.6, 25.5, 30.5 | 21.0, 22.4, 21.8 | 390 | 182 |
| **1,875 [agents' calls](agents-load.md) a second:** added delay | 25: met | 21.4, 20.4, 22.3 | 24.8, 24.8, 23.6 | 1.6 | 2.1 |
| Added cores | 7: **missed** | 9.0, 9.1, 9.8 | 7.3, 7.3, 7.5 | 0.81 | 1.4 |
| Bytes stored for each new byte | 1.25: met | 0.96, 0.99, 0.91 | 0.89, 0.89, 0.89 |  |  |
| **20,000 chats a second on 64 links:** added delay | 25: **missed** | 1,736, 3,081, 3,112 | 76, 103 |  |  |
| Added cores |  | 12.5, 10.9, 12.2 | 11.6, 11.8 |  |  |
| **Overload:** p99 of answers | 250: **missed** | 2,527‡, 2,249‡, 465 | 580‡, 660‡, 409 |  |  |
| p99 of refusals | 20: **missed** |  | 406‡, 567‡, 306 |  |  |
| Requests that failed |  | 0‡, 0‡, 0 | 0‡, 0‡, 0 |  |  |

- At 40,000 a second no request was lost, but HAProxy lost about 100 in each run. In a separate run, all 222,278 receipts were looked up and found sealed.
- Overload is twice what each release carries: 40,000 a second for the last, which refuses nothing, and 80,000 for this one.
- **Two loads are slower than before.** At 500 a second the median is 3 ms longer, because gateways now gather requests for 8 ms to save cores. Agents' calls take 2 ms longer.

The load's text has few different words, so [real prose takes about 40% more space](numbered-words.md).

### Each API

Each had 3,000 requests a second on two links, with eight cores for the servers and clients together. Four such clusters shared the disk.

| | Added delay: last release | 0.2.0 | Added cores: last release | 0.2.0 |
|---|---|---|---|---|
| Chat completions | 58, 59, 58 | 28.2, 31.4, 109 | 2.8, 2.6, 2.5 | 2.1, 2.2, 2.1 |
| The same, unstreamed | 61, 51, 52 | 28.0, 36.6, 12.8 | 2.4, 2.9, 2.9 | 2.3, 2.4, 2.6 |
| Responses | 60, 62, 64 | 33.4, 305, 25.5 | 2.6, 2.8, 2.5 | 2.1, 2.4, 2.4 |
| Messages | 53, 57, 56 | 32.8, 309, 26.7 | 2.5, 2.8, 2.4 | 2.2, 2.4, 2.5 |
| Completions | 70, 65, 70 | 36.4, 296, 27.7 | 2.3, 2.5, 2.4 | 1.9, 2.4, 2.2 |
| Counting tokens | 57, 59, 60 | 37.5, 308, 25.0 | 2.7, 2.8, 2.5 | 2.0, 2.3, 2.3 |
| Embeddings | 55, 58, 57 | 35.4, 30.2, 136 | 2.7, 2.5, 2.5 | 1.4, 1.8, 2.0 |
| Reranking | 60, 127, 48.2 | 27.1, 31.5, 147 | 2.6, 2.6, 2.5 | 1.1, 1.4, 2.1 |

## One link of a fleet

These are paced, over HTTP/2, on ten cores that [imitate the network and its hosts' stalls](../docs/internals/performance.md#one-link-of-a-fleet-on-10-cores). No request was lost.

| | Target | Last release | 0.2.0 |
|---|---|---|---|
| **A usual link,** at 625 a second: added to the first token, median | 14: met | 17.7, 17.0, 17.4 | 12.5, 12.0, 12.0 |
| p99 | 24: met | 31.0, 25.5, 26.9 | 20.1, 16.4, 16.8 |
| Added to the whole answer, p99 | 25: **missed** | 34.3, 37.4, 37.7 | 33.0, 25.7, 30.0 |
| Bytes stored for each new byte | 0.9: met | 0.91 | 0.80 |
| **The busiest link,** at 1,250: first token, with nothing subtracted, median | 21: met | 26.4, 24.7, 26.4 | 15.6, 15.5, 15.2 |
| p99 | 40: met | 58, 48.9, 64 | 34.6, 32.2, 32.8 |
| Added to the whole answer, p99 | 25: **missed** | 47.9, 36.6, 48.9 | 17.4, 26.5, 16.6 |
| **Agents' calls:** added to the first token, median | 19: **missed** | 22.6, 23.7, 22.3 | 19.9, 20.0, 19.1 |
| p99 | 32: **missed** | 43.5, 34.5, 31.2 | 34.9, 29.0, 28.1 |
| If the engine takes 20 ms to read one: median | 17: met |  | 13.5, 14.0, 13.8 |
| p99 | 25: met |  | 10.7, 20.0, 21.9 |
| **A rack's vaults freeze:** the slowest first token | 100: met | 268, 265, 275 | 55, 79, 55 |
| **The gateway is frozen 90% of the time:** the first token's p99 | 150: met | 286, 207, 212 | 31.3, 87, 87 |
| **The tap's syncs take 200 ms:** the same | 150: met | 894, 857, 918 | 54, 68, 105 |

New requests avoid a frozen gateway, but the answers that it has begun take 3 s longer.

## Many machines

[121 VMs](where-the-time-goes.md) ran paced loads on 64 links, over HTTP/2. The releases took turns of 15 s.

| | Target | Last release | 0.2.0 |
|---|---|---|---|
| **40,000 chats a second:** added delay | 25: **missed** | 73, 62, 132 | 60, 43, 51 |
| Its median | | 31, 23, 23 | 21, 22, 21 |
| Added cores | 40: **missed** | 76, 73, 76 | 52, 52, 52 |
| **Ten minutes of that, losing a replica and a rack's vaults:** added delay | 25: **missed** | | 63 |
| The worst second's p99 | | | 222 |
| Requests refused, of 23.8 million; failed | | | 345; 0 |
| Samples that matched | All: met | | 12,206 |
| **12,500 requests a second with agents, 566 MB a second:** added delay | 25: **missed** | 239 | 200 |
| Added cores | | 51 | 45 |
| Bytes stored for each new byte | 0.9: **missed** | | 0.96 |

## Real engines

The stand-in runs inside the gateway, so the tables above leave out the cost of reading a real engine's stream.
[That takes a gateway](engines-streams.md) 34 to 36 µs a token with 512 streams open, and about 50 with 32. At the target load it would be about 300 cores, several times the rest of the audit.
`tapseal bench-engine` measures what the audit costs your engine's throughput. This release has no such figure yet.
