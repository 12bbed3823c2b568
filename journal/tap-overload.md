# Overload of a tap's own processors, and a gateway that lags

**The problem.** A tap refused overload only where it showed as a gateway's queue. If the tap or the whole machine was short of processor time, clients waited
for seconds and then timed out. [Three earlier rules](arrears.md#what-is-still-not-refused) had failed, since a tap with a goroutine for each connection could not tell how far behind it was.

## The rule

A loop knows how long each request has waited for it. If most wait over 8 ms for 150 ms, the link is overloaded, and late requests are refused before their bodies are parsed.
That is the same state of overload that a gateway's queue causes, and the same [arrears](arrears.md) excuse a pause. So either queue, once it stands, shortens both.

| Danger | What prevents it |
|---|---|
| A pause, or a burst, is taken for overload | The arrears, and the 150 ms. In a simulation at up to 75% load, a pause of a second has nothing refused |
| Garbage makes every request late | It counts only while most requests are admitted |
| One address's flood has others refused | Addresses that send under half as much are refused only after 50 ms |
| A starved host refuses a load that is next to nothing | 250 requests a second always pass, and as many of light clients |
| The operator has probes refused | The rule does not read the request, and a checker's address is a light one. Refusals count as `shed`, which excuses no probe |

The second and third were missing at first. An independent test pipelined invalid JSON on eight connections, and 44 of another address's 320 requests were refused.

Under a release schedule the rule is off, since a prompt refusal would be a signal.

## How short to keep the queues

An HTTP/1.1 client needs a connection for each request that waits. Once it has none left it queues by itself, where no tap can refuse. So the limits during overload matter as much as its onset.
We sent 80,000 requests a second for 7 s to a cold cluster on a quiet machine of 32 cores, which also ran the clients. Each cell has three runs, and the first had cores stolen. Times are in ms.

| Limits: for a gateway; for the loop | Thousands answered a second | Answers' median | Their p99 | Refusals' p99 |
|---|---|---|---|---|
| 50; no rule | 51, 58, 58, and 45,000 to 188,000 failed | 1,787, 1,685, 1,426 | 4,374, 3,977, 3,909 | 2,627, 2,818, 3,463 |
| 50; 4 | 39, 45, 48 | 150, 112, 95 | 995, 932, 736 | 1,093, 803, 881 |
| 10; 2 | 37, 42, 47 | 63, 42, 42 | 717, 504, 542 | 754, 562, 717 |
| The same, and 2 ms counts as late while a gateway's queue stands | 38, 42, 45 | 54, 44, 41 | 571, 514, 400 | 587, 668, 456 |
| That, with 5; 1.5, and an onset of 50 | 35, 38, 39 | 28, 25, 24 | 309, 299, 348 | 302, 332, 368 |
| HTTP/2, with 50; 4 | 48, 56, 55 | 140, 97, 102 | 454, 262, 270 | 365, 212, 372 |
| HTTP/2, as in the fourth row | 35, 50, 52 | 70, 46, 41 | 939, 190, 165 | 711, 159, 164 |

Tight limits win, but [those versions](../experiments/admission/always-tight.patch) could keep themselves in force: on a noisy host most requests wait 2 ms at any load. On five busy cores one refused a quarter of 6,000 a second.
So the tight limits last for half a second, and only the loose ones prolong overload.

**We had blamed the onset on the rule, and much of it was the tap's threads.** A step from nothing to 40,000 a second, which the cluster carries, had 3 to 4% refused, and 10% with cores stolen.
A quiet tap runs one thread, and took a third of a second to get more. Its loop now asks for them after 6 ms.

## What is still missed

[A later entry](tap-window.md) has the present figures.

The last two changes were not timed at 80,000 a second: that run outlasted its time limit. The refusals' p99 was far above the aim of 20 ms in every run.

`TestATapThatIsShortOfProcessorTimeRefusesAtOnce` still fails. It sends 20,000 a second for 2 s to a tap with one thread. On the quiet machine about 2,200 were answered and 38,000 refused,
and the answers' p99 was 1,339, 813 and 378 ms. We infer that refusing and handshakes nearly fill that thread, so that the clients' queue from the onset drains slowly.
At 12,000 a second on one busy core, an earlier form of the rule answered 8,800 a second with a p99 of 147 ms. A cheaper refusal is the next thing to try.

## A gateway that lags

A tap left a gateway only once it had been silent for 200 ms. One that stood still for 90 ms of every 100 kept all the traffic.
Now a gateway is avoided when four requests have yet to begin after twice the link's usual wait and 25 ms. Later it gets one request at a time, and each failure makes the pause four times as long, up to 8 s.

| Option | Why not |
|---|---|
| The time to a first piece | It is mostly the engine's, and says nothing of an unstreamed answer |
| Gaps between heartbeats | They come every 100 ms, and so can miss exactly this fault |
| Each gateway's own usual wait | A lasting sickness becomes usual |
| A ping | A new message, for what one real request shows |

With `tapseal bench --distance --rate 200 --fault gateway` on five busy cores, the first token's p99 fell from 764 ms to 44 and 57.
Streams that are open on the sick gateway stay there, and stay slow. Below about a hundred requests a second, four seldom wait at once, and only the older rules act.

At first the tap held its own gathering of requests against the gateway that had asked for it. A test of that gathering caught it.
