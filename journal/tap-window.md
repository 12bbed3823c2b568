# A window between a gateway and its tap

**The problem.** At a real pace, an overloaded link's answers took 1 to 4 s at p99, on 121 machines and on one. A timeline inside the tap showed two queues that no rule saw in time.

1. **Frames piled up in the tap's socket,** for up to 3 s. A tap's cost is for each piece, and a gateway's longest round was 16 ms, so every piece still held one token however far behind the tap was.
2. **Requests waited to be read,** for up to 5 s, once the first queue was gone. Slow streams add up over seconds, so the link's rate fell gradually. That made [arrears](arrears.md), which excused the queue as if the tap had paused.

## The rules

The tap tells its gateway how many pieces it has hashed. The gateway flushes nothing more while over 8,192 are ahead of that. Text then joins its answer's next piece, so the further behind a tap is, the less it has to do.
The word rides on batches of requests, and goes by itself only after 2,048 pieces. It flows inward, so it is no channel. Longer rounds would have needed a guess of the right length, from an average that takes 400 ms to move.

The link is also overloaded once requests wait 100 ms longer than twice any pause that the tap has had. And handshakes get a sixteenth of a thread, not a quarter, while requests are over 50 ms late.

## What it gains

5,000 paced chats a second over HTTP/2, to one tap with three threads, on ten cores of a quiet VM. It refuses about 70% of them. The three runs took turns. Times are in ms.

| | First token, median | p99 | Slowest | Refusals' p99 |
|---|---|---|---|---|
| Before | 38, 35, 32 | 128, 1,877, 112 | 178, 2,079, 958 | 61, 345, 100 |
| **Both rules** | 39, 37, 41 | 106, 215, 117 | 174, 403, 190 | 50, 149, 81 |
| With a window of 3,000 | 81, 59, 111 | 207, 202, 243 | 369, 258, 277 | 143, 120, 107 |
| With 8,192, and a reader that runs for as long as its last break took | 180, 74, 101 | 603, 261, 214 | 1,025, 310, 252 | 409, 128, 83 |

The last row is from another VM, where "before" had a p99 of 120 to 160. So the rules remove the bad runs, and leave the good ones as they were. The window alone, on five busy cores, cut the frames' wait from 3.5 s to 0.3, and left the second queue.

**A wrong guess:** that a reader which gets more time would refuse sooner. It admitted more instead, since requests no longer looked late. A narrow window does the same. Both answer more requests, and slowly.

## What is still missed

Answers' p99 is within the aim of 250 ms, and refusals' is not within 20. A refusal waits for the same loop as an answer. With quick chats at twice what five cores carry, that wait stays under 21 ms once the overload is known, but knowing it takes 200 ms:
a burst that a tap should serve looks the same until then. Over 3 s from the start, the p99s were 128 and 103 ms. Over HTTP/2, without the first two seconds, they were 44 and 17.

`TestATapThatIsShortOfProcessorTimeRefusesAtOnce` stayed within its 250 ms in 13 runs of 14, and the other took 333. Without these changes it did in one of three, and the others took about 410. So it is still a known issue.

A test showed the same on a modelled loop, in every run. A rule that refuses only what is already late cannot refuse within 20 ms. That would take reading the newest requests first, and we have not built it.

## New connections

An independent test once saw first bytes after 19 s, at a tap that had restarted under overload. It then traced six restarts, with one core and ten times the load that the tap answered. Most of the wait was for a connection, up to 17.8 s, and a first start showed the same. The handshakes' queue has no limit, and at a sixteenth of a thread a thousand steps of 1 ms take 16 s.
A client cannot be sent a 429 before its handshake. Closing its connection would bring it straight back, and a larger share feeds the overload. So that is open.
