# A load generator that cannot flatter

**The problem.** Every figure in this project comes from `tapseal load`, and it runs on the machine that it measures. It must be cheap enough
to leave the cores to the system, and it must have no way to make a bad system look good.

## What keeps it honest

- **Open loop.** The schedule is a function of the seed. Latency runs from when a request was due, so time spent waiting for a connection, or for
  the generator itself, counts. A closed loop would slow down with the server and hide just the stalls that we are looking for.
- **Every answer is checked**: its form, its count of tokens, and its receipt against the request and the text. One wrong answer fails the run.
  A signature covers a frame, so each is verified once, by whichever client meets it first.
- **Nothing is sent twice.** A retry would hide a failure. A connection that has been idle is tested before use instead.
- **Throughput is what ended in time.** Under overload, answers that trickle in after the period are counted as answered, but not as completed.

## The text

Retention compresses prompts, so the text decides what the vaults cost. Random bytes would be too cruel. Slices of a corpus are cheap to make,
but repeat within a compressor's window, and the faster the load the more so. Each prompt is therefore drawn afresh from a table of words and
short phrases with Zipf's frequencies, four to a random number, in a few microseconds. Two in five begin with their tenant's system prompt.

| zstd, times smaller | one prompt | 100 KB | 4.6 MB |
|---|---|---|---|
| fastest | 2.14 | 2.86 | 3.02 |
| default | | | 3.40 |

`go test -v -run Prose ./lab/load` prints these. The first table gave 3.18 and 3.56 in bulk, which was too kind, so it was made larger and flatter.
Lengths are log-normal, fitted to the trace's means and 99th percentiles. The rate is redrawn every 50 ms, and its highest bursts are about 1.7 times the mean.
The busiest of four links takes 41%, so it is that tap and its gateway that set the highest rate.

## Its own cost

It has its own HTTP/1.1 client, with one goroutine for a connection where `net/http` has three. Even so, the first version had two faults.

**It turned a stall into a collapse.** Whenever no connection was idle, it dialled. A pause of 100 ms thus became thousands of new connections, each
costing both ends more than a request, which lengthened the pause. It now connects before the clock starts, and dials at most 16 at a time for a link;
arrivals take whichever connection comes free first, and their wait still counts.

**It ran on every core.** 28% of its time was the scheduler waking threads. It now takes as many as its rate needs.

`tapseal bench --rate 25000 --duration 5s`, before and after in turn, three runs each on a 32-core AMD EPYC VM:

| The generator's µs of CPU a request | before | after |
|---|---|---|
| against the bare server | 184-206 | 102-112 |
| against an overloaded audited cluster | 145-259 | 96-105 |

So `tapseal bench` on `v0.1.0` includes a dearer generator than on later commits. To compare the servers alone, leave out its `load` column.

## The benchmark

`tapseal bench` starts an audited cluster and a bare one, and sends both the same requests. Short trials search for the highest rate with 99.99% answered and
at most 25 ms added at p99, to within 6%. That rate is then lowered until a trial long enough to span a seal bears it out, with the audit no more than two
epochs behind, every verdict a match and every node still running. The bare server's own highest rate is where its p99 passes 100 ms: a generous line, because a higher one counts against us.
A bare trial beyond that line is no baseline, and the audited one beside it does not count. [Reading the benchmark through](reading.md#connections-and-the-measuring-tools) found four ways in which it could flatter.

One bad trial sends the search down for good, so on a busy machine it finds the noise: 459 requests a second, once, where a fixed 10,000 had all been answered.
`--rate` reports CPU for each request by role, which noise moves far less. Use that to judge a change.

## Limits

- At a pace, total latency leaves out the time that the pace imposes. Otherwise 25 ms would be lost in the rounding of 30 s.
- A stream needs a connection. With 20,000 open files a process, one generator holds about 1,800 requests a second at 20 tokens a second; `bench` starts
  several and merges their histograms, as `load --merge` does across hosts. Past 14,000 connections to a loopback link it dials from several addresses,
  which has been tested only with a few connections.
- It speaks HTTP/1.1 only, and its prompts are ASCII.
