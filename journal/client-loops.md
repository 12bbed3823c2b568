# The loops that serve a tap's clients

**The problem.** Each connection had a goroutine, which Go's poller woke for each request. Writers were started for each release, and a probe held clients' steps back under a flood.
At 20,000 requests a second a tap took 285 µs for each, and about a third of that went to socket calls and the scheduler. A prototype had shown that to look at the clients once a millisecond saves 2.6 cores of 30,000 a second, and that it saves nothing while the goroutines stay.

## The design

A connection is passive, and has a lock. One goroutine polls, and puts the connections that have bytes in a queue. A loop takes one, and reads, parses and starts its requests in one turn. Writing has a queue and loops of its own.

| Question | Options | Chosen, and why |
|---|---|---|
| Who owns a connection? | A fixed loop, as in the prototype; or whichever loop is free | Whichever is free. Links differ tenfold in load, and a connection outlives any guess of how many loops its tap needs. A loop starts another when each has over a millisecond of work ahead |
| How does a loop wait? | In `epoll_wait`, on its own thread; or through Go's poller | Through Go's poller. A quiet tap has one thread, which a loop in the kernel would keep. The sockets leave Go's poller for an epoll set of ours, which it watches only while the tap is quiet |
| What keeps a flood from starving the lane? | The probe and its five queues; or a break after each millisecond | The break. It goes through Go's poller, so whatever the network has made ready runs first |
| Where does a token wait? | An arena for each loop; or a borrowed buffer for each call | The buffer. A slow reader would pin an arena, and its tokens could not merge. An open stream holds none between tokens |
| Chunked bodies | A decoder of our own; or the standard library's, as a coroutine | The coroutine. That parser is where requests get smuggled |
| Deadlines | A timer for each request; or one for each connection | One, which is moved only to an earlier time. So an ordinary request touches none |

`crypto/tls` stays. Handshakes, bodies over 256 KiB and clients with a backlog still get goroutines. On the fake clock only the poller differs.

## What it gains

The first commit of the loops against its parent, in turn, on a quiet machine of 32 EPYC cores: `tapseal bench --rate 20000 --duration 8s --peers none`. ‡ had 3.3 cores stolen.

| | Before | With the loops |
|---|---|---|
| A tap's µs for a request | 243‡, 211, 209 | **167, 161, 168** |
| The bare server's | 366‡, 370, 352 | 293, 286, 293 |
| Added cores | 5.0‡, 3.4, 3.9 | 4.1, 3.9, 4.2 |
| First token, median, ms | 19.4‡, 12.9, 13.1 | 13.9, 13.5, 13.8 |
| The same at p99 | 98.9‡, 21.1, 22.4 | 23.7, 23.4, 22.1 |
| The taps' MB | 817‡, 715, 724 | 689, 664, 665 |

So the taps save a fifth, or 0.9 cores, and **the added cores do not fall**: the bare server has the same loops, and saves 1.4. The wait for the next look costs 0.7 ms at the median.

Paced streams gain little, since a token's cost was never its wake-up. These are one tap on four busy cores, at 50 tokens a second, in turn.

| | Before | With the loops |
|---|---|---|
| HTTP/1.1, 250 chats a second: cores | 0.69, 0.70, 0.64 | 0.70, 0.66, 0.64 |
| MB | 103, 108, 102 | 90, 93, 91 |
| HTTP/2, 600 a second: cores | 0.60, 0.65, 0.63 | 0.61, 0.61, 0.61 |
| MB | 118, 103, 101 | 107, 105, 103 |

The later changes under "What went wrong" were not timed by themselves on a quiet machine.

## Where a tap's time goes now

One link on four busy cores, from `perf`. Shares are of the whole tap.

| | µs | Reading and TLS | Heads and admission | Writing | Of that, the kernel |
|---|---|---|---|---|---|
| A quick chat, HTTP/1.1, at 5,000 a second | 108 | 5% | 5% | 12% | 7% |
| The same, HTTP/2 | 112 | 5% | 10% | 8% | 2% |
| A token, HTTP/1.1, at 300 chats a second | | | | 59% | 44% |
| The same, HTTP/2, at 700 | | | | 15% | 6% |

So a paced stream over HTTP/1.1 is within a third of the price of its `write`, and the rest has no peak. One thread in place of two or four saved 5% at 4,000 a second, and we left the threads as they were.
At 1,400 a second, a fifth of a tap goes to waking each millisecond and writing to its gateway. To look every 2 ms might halve that, for half a millisecond more. We did not try it.

## What went wrong

- **The first queue starved.** The two queues share time, and the last turn of each millisecond was not counted. Under a flood of long turns every turn is the last. The test of floods hung at its first run.
- **A break was not always one.** A sleep of 20 µs could be over before it had begun to wait. `sleep.Precisely` now always goes through the poller, which also saves it two system calls.
- **We first sorted connections by how long their last turn took.** A body of 200 KiB takes three short turns and one long one, so such a flood was in the first queue when it mattered. Other clients' first tokens took 700 and 1,040 ms at the median. Sorting by the body's size gave 39 and 35.
- **Handshakes first paused after each step,** for three times its length. Each pause also cost a wait for a thread. Under every flood at once, with a schedule, probes timed out and an honest standing was unconfirmed. The pause is now owed by the clock.
- **Then they were served in order, and waited in the kernel.** One address's burst of 2,000 kept another's connection waiting for up to 3 s, where the old server took 0.24. Connections are now accepted at once, and addresses take turns: 68 ms.
- **A quarter of the threads was too much for them.** A tap runs about three threads for each core that it uses. On one core, at 12,000 requests a second, handshakes took 44% of a profile, clients opened 7,400 connections, and answers took 6 s. With a quarter of one thread, and no profiler, 14,000 a second took 1,800 connections and 33 ms at p99.
- **That quarter then shut out probes which shared a flood's address,** as they do behind a balancer that hides its clients. Under every flood at once, an honest standing was unconfirmed again. Abandoned handshakes are now not charged, the limit holds only while light requests wait, and steps run for 4 ms between breaks. To accept 256 between breaks, and not 32, made it worse: abandoned connections filled every place.
- **A flood made itself look late.** The tap refuses requests that have waited long, and a pipelined request counted its predecessors' waits. Eight connections thus had an eighth of others' requests refused.
- [Reset streams kept their buffers.](bugs/reset-streams-keep-their-buffers.md)

**What is left.** Under every flood at once on one thread, the test now takes 21 to 87 s, where the first loops took 21. The difference is all before the test's measurement begins: it waits until each flood has written one whole message. In two slow runs the first upload of 8 MiB took 43 and 73 s,
and the rest took its usual 10. An upload gets 64 KiB in each round of some 500 heavy connections, so it is quick only if it starts before those do. That is the fair share, and we left it.
A probe that shares a flood's address still waits behind that flood's live handshakes.

## Tests that were replaced

`experiments/stockhttp2` lost its build test. It hands a connection's goroutine to `net/http`, and there is no longer one. It builds at `bab205ae`.

The tests of the probe and of the writers' queues went with that code. `loops_test.go` checks the same promises of the loops: first tokens first, one write for each release, and a thread left free. It adds the number of polls, and a flood on one thread.
The tests of stalled uploads and of the second thread keep their cases, and drive the new code. The second now wants exactly five threads, and not two, since that is what `threads.Behind` gives a tap that falls behind. No test that speaks to the server through a socket changed.
