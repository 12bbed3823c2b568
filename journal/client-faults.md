# What a client can do to the operator's budgets

**The problem.** The docs said that what clients cause is counted apart. A review showed otherwise: twenty requests with a key of 9,000 bytes put an honest operator over its budget,
and one request of 150 bytes aborted two llama-servers, the second through the gateway's retry. So we traced every finish reason and counter that has a budget back to its causes.

All figures are from llama.cpp v0.4.0 and the test model, on four cores of a busy AMD EPYC machine.

## The ways in

| A client can | It ended as | Now | Shown |
|---|---|---|---|
| Make the engine hang up, with a long key | `unavailable`, at the prompt's size | `rejected`, if the engine then passes its check | On llama-server |
| Fill the engine's queue, so that requests and then the check time out | `unavailable`, for every client | `overloaded` | With a scripted server; the new ending on llama-server too |
| Crash the engine | `aborted` or `unavailable`, until it was back | `rejected` or `overloaded`, for five minutes | On llama-server |
| Ask for tokens that add no text, such as the start of a stop string | `went-silent` | `over-age`. The other reason is gone | With a scripted gateway |
| Keep a link over its quota until the tap drops a connection that seems to ignore a cancellation | `disconnected`, for all on it | The tap's | In a unit test |
| Fill the vaults | `unavailable`, and time without a gateway | `overloaded` | In unit tests |
| Send prompts faster than the vaults store them, until writes time out | `unavailable` or `disconnected` | `overloaded`, beyond 96 MiB | In a unit test. A flood of 8 MB prompts did not outrun this machine's disk |

Hanging up and reading slowly were already the client's, and the stand-in's refusals were already the input's.

One cluster with two serving engines got 40 requests of 8 MB with a long key, the aborting request, and then 300 clients that asked for 1,500 tokens each for 15 s.
Before, both engines died, and the operator was charged with 8,923 requests and got a finding. Afterwards both lived, and it was charged with none.

**A cheat gains nothing.** Every one of these reasons was already the gateway's own word, which no tap can check. It could end any request as `rejected` or `overloaded`, and could answer
the cancellation of a silent stream in that way too. So `went-silent` could only ever catch an honest operator. The standing shows the counts of all of them.

## Who is to blame for a crash

Our first rule was that a failed exchange is the input's fault unless the engine then fails its own check. A crashed engine does fail it, so that rule is enough only if clients cannot crash engines.
We wrote 57 odd requests, with no generator. **Seven ended the server**, in four ways: an end token in a message that is continued under a grammar, a circle of references under `allOf`,
a name of 100,000 bytes or more, and arguments nested 200,000 deep. Six more gave no answer within 6 s. The adapter now refuses the seven, but no such list will ever be complete.

| For the crashes that are left, we could | But |
|---|---|
| Charge the operator | After one crash, eight large prompts use up the budget of an epoch of a minute |
| Hold each failed request until the engine is back, and charge the operator if it is not | Clients would hang for minutes, only so that we could choose a counter |
| **Excuse an engine for `--engine-restart-time`**, unless it comes back with other answers | A crash that no client caused is excused too, and its clients get 429 and not 503 |

We chose the last. With a restart time of 0 it is the first rule.

## One request, one engine

A gateway now goes on to another server only if it could not connect. That costs the requests that were under way at a crash, whose clients must try again. A client that resends a fatal request
ends an engine each time. We do not remember such requests, because we cannot tell them from the others that were running.

A checker had the same fault: it retried a failed replay after 100 ms on any replayer. It cannot give the job up, since every challenge needs a verdict, and most jobs that meet a crash are harmless.
So the job waits for the same replayer, for half of `overdue`. An engine that is not restarted by then lets the job through to the next. Each checker can still lose one engine to one sample.

## Why `engine check` failed on our own recipe

A user saw 5 runs of 12 fail, and we saw 1 of 3, at 400 requests. No answer differed. llama-server ends a stream by returning false to its HTTP library, which then closes the connection,
though the response did not say so. The adapter could already have begun its next request there. Go sent such a request again, as we had asked, but not after every kind of error.
Each failure was of the kind with the largest body. We infer that those met the closed connection while they were still writing.

Asking Go to send again was itself a retry of a request that may have crashed the server. So each request now has a connection of its own, and nothing is sent twice.

Then `tapseal engine check --requests 2000` passed 20 runs of 20, with random seeds, on the guide's recipe of 16 slots against 4. Two pairs of servers did ten runs each, at the same time.
All 38,708 answers replayed, and 1,292 requests were declined. A run took 94 to 144 s.

## The guard

The guard on schemas looked up a reference at every visit, so that 471 KB took 20 s. Charging its steps by the byte would have kept a limit that depends on the order of the visits.
It now links the objects once, and visits one again only with more ways than before, so at most 256 times.
The fuzzer's pumping did not find the old fault, which needs many different names for one object, so that shape has a test of its own.

Linear time was not enough. For 20 s, 900 clients sent patterns of 250 KB, which cost a tap almost nothing and the guard tens of milliseconds. A gateway of one thread then missed its heartbeats, its tap dropped it,
and the operator was charged with 727 requests and got a finding. Other clients got 152 answers of 680. With three threads there was no finding, but streams paused for 1.7 s.
Now prompts of more than 4 KiB are checked one at a time for each server, as the stand-in already did with a few places. The same flood then charged nothing, and others got 698 answers of 719.
Nor did 1,000 clients with prompts just under that size. Each figure is from one run, with the cluster and its clients on two cores, or four for three threads. Other clients' long prompts still wait behind the flood's.

Because the guard is a pure function of the request, an answer to a request that it rejects is now a mismatch. That would accuse an honest operator whose gateway had older rules than the checkers' replayers.
So the rules' version is part of every known answer, and a node with other rules abstains. Nothing but a comment makes whoever changes a rule raise that version.
A server's own rejection gave no verdict at first, and [is now a mismatch too](vllm.md#an-answer-that-the-checkers-engine-rejects).

## What is left

- Under compute accounting, clients can make an honest operator's epochs `unexplained-compute`. On the fake clock, with one accelerator and 500 samples, 0.7% was unexplained with one short request a second.
  Five requests a second for 2,000 tokens at a temperature of 0 made that 13.7%, five long prompts whose clients hung up 13.3%, and 25 ordinary requests for 2,000 tokens 20.8%. The figures are true, and the standing names this cause.
  Crediting such work would hand a cheat the same share, so only an operator that limits such requests is safe, and the gateway has no such limit.
- A client can keep a server from even reporting its status. If nobody restarts it, that becomes the operator's fault after the restart time.
- A client that leaves a gateway or a vault with no processor time causes the same as their crash would.
- Clients that keep an engine full or down also get the checkers' probes refused, which in time makes the coverage unconfirmed.
