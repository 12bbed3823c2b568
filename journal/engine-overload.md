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

One client's first 64 requests [do not count](bugs/batch-taken-for-overload.md).

**What is left.** Overload is known only once about 40 requests have begun, which on a slow engine takes many seconds. Under 1.25 times the capacity, the wait can grow to the timeout first.
