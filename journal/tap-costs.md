# What a tap spends on a request and on a token

**The problem.** At 40,000 chats a second on eight links a request cost a tap 152 µs, and at a real pace a token cost it 7 to 8 µs over HTTP/2. The aim was half of each. **It was missed:** a request now costs 3 to 8% less, and a token on a busy link 10 to 16% less.

## A request

From `perf` on all eight taps at 40,000 a second, on a quiet VM of 32 EPYC cores, at `c89c0074`. "Least" is the same work in a tight loop, from the prototype's measurements, with 33 requests in a frame. Rows are in µs, and overlap a little.

| | Took | Least |
|---|---|---|
| The client's socket: one read and one write | 21 | 12 |
| The sockets to the gateway and the replicas, and the sync | 13 | 3 |
| Go's scheduler, polling and thread switches | 18 | 1 |
| TLS, four passes | 12 | 5 |
| JSON in | 11 | 4 |
| SHA-256: the body, the prompt, and the answer twice | 12 | 9 |
| Signatures, three in a frame | 3 | 2 |
| Allocation, 8.7 KB in 31 objects, and the collector | 12 | 0 |
| Copies | 7 | 2 |
| Heads, admission, records, encoding and receipts, with no peak | 43 | about 10 |
| **All** | **152** | **about 48** |

Of the socket rows, about 10 µs wake the thread at the other end.

**What stands in the way.** No function of ours takes over 1%. A later build costs 81 µs on one link at 8,000 a second, on five slower cores that it shares with the whole cluster and that never rest. On the large machine the taps switch threads
29,000 times a second, and each time wait about 120 µs for a core: 3.5 cores of waiting for 6 of work. We infer that a thread then finds its caches cold. One thread for each tap saves 11%, and the busiest link cannot run on one.

`6f73b24d` took 139 µs where `c89c0074` took 147 to 149, in the same hour. We blamed the five threads that a tap gets when it falls behind, wrongly: see below. Vaults and replicas had also gained a tenth each, so we infer that the cause is more frames,
from [shorter rounds](rounds-by-load.md). We did not count the older build's frames.

## A token

Over HTTP/2 at 700 chats a second, on an Intel host, where a token took about 6.7 µs. On 121 machines the first row was about two fifths.

| Share of the tap's time | Before | Least, in µs |
|---|---|---|
| Cache misses on a stream's state, and copies | 25% | about 0.5 |
| SHA-256, twelve blocks | 20% | 0.8 |
| What each frame costs: signatures, replicas, the sync, the scheduler | 14% | 0.2 |
| Reading and admitting the request | 10% | 0.2 |
| TLS and the kernel | 9% | 0.3 |
| The rest | 22% | |

A stream's state has left every cache by its next token, and three goroutines each fetched a part of it. Over HTTP/1.1 a token also has a `write` of its own, which is [over half of its 19 µs](client-loops.md#where-a-taps-time-goes-now), and which we did not change.

## Each change

On a noisy host, two clusters that run **at the same time** on the same cores, with the same requests, agree within about 2%. Taking turns there gave differences of 30%. "Side by side" means that, with one link at 2,500 quick or 500 paced chats a second.

| Change | Side by side | On the quiet machine | Verdict |
|---|---|---|---|
| Frame a token straight into its connection's next write | −2%, −4%, −8% | | Kept |
| Streams share their frame's tree, and copy a path only when they stall | −1%, +4%, −4%: no gain shown | | Kept, since the copies were 5% of a tap on 121 machines |
| Save the undo in the step that changes it, and no encoder for a plain token | −4%, −3%, −4% | | Kept |
| Those three together | −11%, −6% | See below | |
| Failures hashed once, a reused request, fewer locks in padding, nodes padded by hand | −3%, −5% | With the three: 143, 146, 132 µs to 132, 138, 128 | Kept |
| Look at a busy link's clients every 2 ms | −7%, −3% | 129, 136, 127 µs, and 0.9 ms more at the median | Shipped, and taken out |
| Three threads for a tap that falls behind, not five | −2% | No gain | Likewise |
| Two threads; one | −8%, −12%; −11%, −10% | Two: 133 against 148, while it refused 9% | No |
| Whoever releases a frame also writes it | −6%, −1%, and a worse p99 | | No |
| Sleep in the kernel between looks, not in Go's poller | −6%, −4%, and twice the p99 | | No |
| Huge pages for the heap | −1%, −4%; paced −11%, −6% | 132, 125 against 138, 128, and one p99 of 60 ms | No |
| 4 MB between collections, to stay in the cache | None | None, at 8 MB | No |
| Choose a gateway once, and not also before the body is read | Under 1% | | No: a full gateway's first refusal then waited for the body |

The quiet runs at 40,000 a second lasted 4 s, and their seed gave 37,100. [`experiments/tappath`](../experiments/tappath) has the losers.

**One link of a fleet,** by `tapseal bench --distance --duration 6s --interrupt`, in turn. "After" has all that was kept, and [the window](tap-window.md).

| | Before | After |
|---|---|---|
| 625 a second: a tap's µs for a request | 1,776, 2,281, 1,930 | 1,808, 1,878, 1,611 |
| Added to the first token, median; p99 | 13.2, 14.0, 12.2; 20.2, 28.5, 20.4 | 13.2, 13.3, 12.5; 21.4, 18.6, 18.2 |
| 1,250 a second: µs | 1,506, 1,639, 1,284 | 1,267, 1,373, 1,161 |
| First token with nothing subtracted, median; p99 | 22.9, 32.8, 19.4; 62, 80, 44 | 18.1, 21.3, 17.0; 43, 56, 42 |

A shared tree is garbage, of 64 bytes for each token. A count of references would avoid that, and would give a wrong receipt if it ever went wrong.

**An open stream's memory** is lower than in `bab205ae` over HTTP/1.1, and about the same over HTTP/2. This is one tap's anonymous resident memory over HTTPS, less the 15 MB that it has at rest, for each open stream. The builds took turns on a crowded machine, and the new one has [the larger headroom](slowest-hundredth.md#the-collector).

| KB, in every run | Open streams | `bab205ae` | New |
|---|---|---|---|
| HTTP/1.1: 150 chats a second, at 10 tokens a second | 2,900 | 45.6 | 35.6 |
| HTTP/2: 500, at 50 | 2,300 | 29.7 | 30.6 |
| HTTP/2: 1,250, at 50 | 5,600 to 6,900 | 24.7, 22.9 | 21.3, 24.1 |

## The tail at 40,000 a second

At `c89c0074`, in three calm trials whose p99 was 43 to 49 ms. The worst moments were nearly all on the busiest link, which gets 29% of the load.

| ms | Mean | Worst |
|---|---|---|
| Waiting to be read | 1.8 | 27 |
| From admission until the frame is retained | 12 | 65 |
| Commit | 2.9 | 16 |
| Waiting to be written | 0.6 | 13 |

So the tail was the gateway's serial step for that link, which idle cores could not help. [A later study](slowest-hundredth.md) goes on from here. The collector can still hold up a frame: a collection fell in four of the ten worst moments, and a frame's hashing then took up to 7 ms, not 0.3.

In the trials that refused requests, 99% or more were refused by [the rule for late requests](tap-overload.md), and the rest by the gateway's queue. With three or more cores stolen that was right: the machine was behind, and the one such trial that refused nothing
had a p99 of 960 ms. But a tap whose queue has stood for 150 ms then refuses for up to a second what it could have served. In one calm trial, on two threads, that was 3,500 requests.

## The other APIs

A tap's µs for a request, on one link at 1,500 a second, in one trial each on a busy host.

| Chat | Unstreamed | Responses | Messages | Counting tokens | Completions | Embeddings | Rerank |
|---|---|---|---|---|---|---|---|
| 190 | 188 | 197 | 183 | 181 | 200 | 228 | 165 |

The worst gap is embeddings, and 34 of its 38 µs are `strconv` writing the shortest form of each number, which the bare server pays too. We left it. Completions double a gateway's time, but that is the stand-in reading a raw prompt.
