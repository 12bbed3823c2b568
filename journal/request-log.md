# Telling the operator what happens to its requests

**The problem.** A site was run from its documents, behind its firewall. A request's id was in no log. Two replicas that stalled for 400 ms at a time fired no alert, and nor did engines that queued for 40 s. `status` said that all was well through two epochs of mismatches. Half of each request's path is in the tap, whose metrics are outside the firewall.

Whatever flows inward leaks no secret of the operator's. But it must not help the operator to recognise a probe, or to predict a draw, and asking for it must change nothing that leaves the site.

## What the tap tells

| Option, on paper | Why not, or why |
|---|---|
| The tap writes the log | It is outside the firewall, and its keeper would learn exact sizes and times |
| Only each frame's times, and the rare slow client | Nothing for each request, but the gateway could not know when a line is complete, and the link's time would be unknown |
| **20 bytes for each frame and 26 for each ending, with the next batch** | Chosen. No clocks need agree: the link's time is how long the tap saw the request away, less how long the gateway had it |

Left out on purpose: the handshake, the upload, the address, the API, the headers, and every error but 429 and 503. Those say who a client is, or show requests that the gateway would never have seen.
The refusals that are counted are of requests which the operator would have seen whole by serving them, and the count moves once in 5 s.

**One stage does depend on the client.** `client` is above 0 only if the answer filled its reader's window. It stays, since naming a slow reader to within 20 ms is one of the log's tasks.
A made-up probe asks for at most 16 tokens, which never wait, however slowly they are read (`TestAnAnswerOfAProbesLengthShowsNothingOfItsReader`). So the stage rules out only requests that their length, which the gateway sees, rules out already.
A checker's own templates can be longer. But an operator that could go around a tap carries that tap's packets, and sees the same wait on the wire.
To round the figure would hide nothing, since the ending's arrival dates it too. To hide short waits, every ending would have to be held back.

An answer meets the vaults and the replicas once for each frame. Its worst frame would show a thousand frames' p99.9 for every long stream, and its first alone would hide a stall. So a line has the slowest of the first, the last, and any between that took over 100 ms.

## What the log costs

One gateway served 4,000 chats a second at full speed, on three cores of a very busy Intel VM. These are shares of its samples under `perf record -e cpu-clock -g`, in runs that alternated. They leave out the tap's side.

| Design | Of the gateway's time | Leaving out the stand-in's | µs a request |
|---|---|---|---|
| Each step looks its request up, under a lock. Two hashes for the tenant, and the library's dates (at 2,000 a second, one run) | 2.8% | | 5.5 |
| The same with one hash, and the last line's date and route kept | 2.5, 2.4, 2.4% | 5.8, 5.0, 4.9% | 4.4 |
| **Each step appends an event, and one goroutine joins hundreds at once** | 1.7, 1.8, 1.6% | 3.6, 3.8, 3.4% | 3.1 |
| That, at 50 tokens a second and 300 chats a second (one run) | 0.9% | 1.3% | |
| That, with a span for every request, and no collector (one run) | 13% | 25% | 28 |

On a quiet VM of 32 AMD EPYC cores, at 30,000 a second, the chosen design took 1.3% of the gateways' samples, or 2.4% without the stand-in's. In front of llama-server it took 0.2%. Each is one run.

**We guessed that hashing and formatting were the cost.** In a loop, all of the first design took 1.3 µs. The rest was the cache: a request's state was touched five times, by three goroutines, and was cold each time. [A patch](../experiments/requestlog/direct.patch) brings the second design back.

Spans are off by default for that cost. OpenTelemetry's library is at the version that gRPC already asks for, since the newest would have raised three of the tap's modules.

## The standing

| Option, on paper | Why not, or why |
|---|---|
| The tap passes the operator's questions on | What it asks, and when, would be a channel |
| Each replica works out a summary | A second reader of all history, in every replica, and a majority to compare |
| Taps pass on whatever a replica gives them | One replica could then say anything into the site, as the tap |
| **The office signs a bulletin from the reading that it has, and replicas only carry it** | Chosen. A replica can only withhold it, and its age shows. Without an office there is none |

**The grade is left out.** Coverage turns unconfirmed when probes fail. An operator could refuse half of its customers for a moment, look at its grade, and so find the probes' keys by halving, at no lasting cost.
We first thought that a finding's kind was safe, without its cause. [It was not](bugs/bulletin-follows-the-probes.md). The rule now is that the bulletin is the same whatever the probes find, short of a proven violation.
Findings about checkers are left out too: the customers who fell silent while one was absent are its probes.

| Still told | What it could show | Why it stays |
|---|---|---|
| A proven concealment, an epoch or two late | That two checkers' probes were among those bypassed | It is the charge that the operator must answer, and each bit costs a violation |
| The node for which a seal waits, after most replicas have restarted | That a checker's probes have stopped | The operator must know whom to call. Its vaults see anyway that nothing is sealed, and when that ends, so only the name is new |
| That revealed samples get no verdict | That two checkers may be down | The vaults keep each sample until its verdict, so they know |

## The exit status

`status` first exited with 1 for a day after a mismatch, and scripts that wait on it between restarts never went on. It now says the mismatch in a line of its own and in its last line, and its exit status is about the nodes alone. `standing --check` fails.

## The alerts

The usual pair of windows for a fast burn is an hour and five minutes. For errors that serves, since 5 s of refusals is enough at 99.99%. For delay at 99%, an hour takes 8.6 minutes to show that every request is slow, so that alert has one minute's window, and must hold for 45 s.

`TestEachFaultAlertsTheOperatorWithinTwoMinutes` has real processes behind the firewall, five streams a second, llama-server, and a Prometheus that scrapes every 15 s. Its epoch is an hour, so nothing is drawn.
The times are of one run on three very busy cores, and include a run of `status`. Those in brackets are of two earlier runs, with epochs of 10 s.

| Fault | Alerts | Seconds | `status` says to call |
|---|---|---|---|
| A rack is down | `NodeDown` | 78 (73, 71) | The operator's own staff |
| Two replicas stall for 400 ms at a time | `DelayBurnsFast`, `ReplicaSlow` | 78 (only the first fired; 88) | Each one's party |
| A tap is cut off from the replicas | `LinkNotServing`, `ErrorsBurnFast` | 69 (82, 81) | The tap's party |
| A checker is late after a restart | `SealWaits` | 72 (70, 71) | That checker's party |
| A sixth of the requests queue for 40 s | `EnginesQueue` | 72 (117, 87) | Nobody; `trace` shows the wait |
| The checkers' engines are down | `CheckersLackEngines` | 95 | The office |
| A server has wrong weights | `EngineDiffers` | 12 | The operator's own staff |

The last two at first showed only with a draw, which short epochs had hidden. Now a gateway counts the servers that fail its known answers, which it asks at least once a minute. And the office asks each checker whether it can replay.
A silent checker does not count, since its probes have stopped too. The checkers' attestations would not do: they last for a day on purpose, so that the links go on.

**Weights that pass every known answer still wait for a draw,** as does a gateway that checks nothing. Only a replay of a real request can show those, and a draw must follow its epoch's seal.
A gateway could replay some on a second server of its own, but no sample would credit that compute. With epochs of 10 s, `OwnChallengeFailed` took 27, 43 and 40 s, and `VerdictsStalled` 79, 80 and 82.

The first of those earlier runs failed. A replica's lag is timed from a record's sending, so stalls of 400 ms showed as 269 ms and less, and the alert wanted 250 from every tap. It now wants 100, which is four times the whole budget for delay. The alert for queues was made quicker too. It counts only streams, since no other answer shows its first token.
Nothing at all showed that the checkers' engines were down, since links serve for a day without them. The bulletin now has the first epoch that waits for a verdict, which the vaults knew already. [More faults](bugs/operator-told-the-wrong-thing.md) were found.
