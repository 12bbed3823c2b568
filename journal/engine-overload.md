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

## One queue

All of the above is replaced. [Two gateways hid an overload from each other](bugs/two-gateways-hid-an-overload.md), since neither saw its line grow. Each now keeps [the common queue](one-queue.md) for each server, which a request leaves at its first event.

| Choice | Result, on the fake clock |
|---|---|
| A burst may wait a quarter of the timeout, as designed | At three times the capacity of 64 slots an answer took 16.9 s, where it had taken 6.4 |
| A twelfth | 8.07 s |
| **A fifteenth, and a lasting overload a sixtieth** | Under 8 s. A site is back to normal within 5 s |
| A target that follows the server's speed | Not built. Reading a prompt counts as waiting, so a quick server that reads many at once would look overloaded |

The queue alone was not enough, in four ways.

- **A batch is longer than any target.** 200 workers on four slots wait 50 s each, and add nothing to that. So a client may keep as many open as it once had without a refusal. An overload from one key asks for more, is refused, and so loses that mark. The allowance for workers that start one by one stays, at half its size.
- **Reading looks like waiting.** With prompts that take 3 s to read, a rise from 10 to 110 a second had 263 refused, since the pace was still that of before. Nothing is now refused until the oldest has waited half a target longer than the quickest. Short and long prompts each have their quickest, or any probe would undo that.
- **A short queue can be a long wait.** The common queue takes the wait behind fewer than 16 for distance, and allows that besides. On a server that begins four a second, it then never settled under 8 s. It is now told the quickest wait instead.
- **Later choices do not join.** They cannot be refused, and the pace of whole exchanges shows their cost.

**Two mistakes showed only with several servers.** The allowance for a batch was for each gateway and server. So at twice the capacity of four, `tapseal bench --overload engine` had nothing refused in 20 s, and first tokens took 22 s. It now holds only while the whole pool has about 256.
And second tries all went to the one server that had yet to refuse, before its pace was known, where they waited 43 s. After a queue's refusal, they now go only where under 16 wait.

**A steep surge.** At ten times the capacity, the two or three seconds before the pace is known brought in 26 s of work. Once as many have been refused as wait, the load is neither a burst nor a batch. The allowance then ends, and the newest requests are taken back from every full server. At first each queue decided for itself, but the first to shed then got all the newcomers, and the others never did.
To do that at three times the capacity too made refusals late for little gain, so it is only for surges of over four times.

**What it cost.** A quick server's overload is refused later: at 100 a second, the first answers wait up to 4 s and later ones 1 s, where none took a second. A burst that takes over a second to arrive, and over 4 s to serve, is refused in part, unless it is one key's batch.

**A server that only refuses.** The design counted each refusal as a request that waits for a target. At a mean of 128 that would still give it 128 a second, against 9 for a sound server. So it is passed over for a target instead.

### Results

`tapseal bench --overload engine` has four servers of 32 slots, which carry 30 requests a second, and two gateways. One key surges for 20 s. These are from three shared cores, with one run at twice the capacity and two at ten times.

| | Twice | Ten times | The aim |
|---|---|---|---|
| Useful throughput | 0.92 | 0.94 and 1.02 | 0.85; 0.60 |
| First token, p99 | 6.2 s | 10.8 and 11.3 s | |
| Refusal, p99 | 99 ms | **3.4 and 5.7 s**, for those that are taken back | 50 ms |
| Normal again after | 6 s | 4 and **13 s** | 5 s |
| Answered of the modest client's 30 or so requests | All | All, and **0.89** | 0.99 |
| Of the other link's | **0.82** | **0.44** and 0.94 | All, with no delay |
| Streams cut; findings | None | None | None |

**What stands in the way.** The server's queue is first come, first served, so every client waits as long as the surge does. To spare them, requests would have to wait in the gateway, which does not know how many slots the server has free.
And a gateway finds a client modest only among its own. We tried calling all of a gateway's clients modest while it holds under half of an even share, and giving modest clients more room. No test on the fake clock showed a difference, so both were left out.
