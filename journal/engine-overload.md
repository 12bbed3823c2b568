# Refusing an outside engine's overload

**The problem.** At three times a server's capacity, clients waited ever longer, up to the timeout of a minute. [Taps](admission.md) see only what a gateway has yet to pass on.

| Option | Result |
|---|---|
| A fixed limit on the wait | Not built. A batch of 500 requests should be queued, and a slow prompt is no overload |
| The engine's own gauge | Not built. Each engine has another, and a length does not tell a burst from overload |
| The taps' rule | Not built. It measures in spans of 50 ms, in which a real engine begins one request or none |
| The line has grown by a quarter of what it served, in four stretches in a row | At 90% load with random arrivals, 6 of 500 were refused |
| **The same, and by 32 in all** | Chosen. None of those was refused, nor any of a burst of 500, nor any with prompts of 2 s |

A stretch is counted in requests that begin, so the rule has no speed of its own. During overload a newcomer is refused if it would wait half a second longer than the quickest has. At any time it is refused if it would wait beyond the timeout. Sixteen may always wait, and a client with few requests may join twice the line.

On the fake clock, at three times the capacity of a server that takes 10 ms, no answer takes a second. The tests are in `internal/engine/overload_test.go`.

**What is left.** Overload is known only once about 40 requests have begun, which on a slow engine takes many seconds. Under 1.25 times the capacity, the wait can grow to the timeout first.
If all answers take exactly as long, the server begins them in waves, the line does not grow during a wave, and overload is known late.

## A batch, or overload?

One client's first requests [do not count](bugs/batch-taken-for-overload.md), since they may be a batch whose workers start one by one. That was 64 for any server. It is now 32 for each slot, from 64 to 256.
We thought of telling a batch by its workers, who each ask again just after an answer. On a large server some request always comes just after an answer, so we did not build that.

The price is paid under overload from one key, as on a link without keys. This is the longest answer at three times the capacity, on the fake clock, with answers of up to 2 s, in one run each:

| Slots | 4 | 16 | 64 | 256 |
|---|---|---|---|---|
| An allowance of 64 | 22 s | 9.4 s | 4.4 s | 2.9 s |
| Now | 38 s | 19 s | 6.4 s | 3.3 s |

## One detector of growth

Taps and gateways each had their own count of how a queue has grown. Both now use `backlog.Trend`, which leaves out the largest burst. The taps' decisions are the same as before.
The clocks stay apart. A tap's spans last 50 ms, and it must excuse a pause of the whole link. An engine may begin one request in a second, so its spans are counted in requests. One type for both would have needed a setting for each of the tap's constants, in the code that is sealed in its box.
