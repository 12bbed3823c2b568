# A smaller tap

**The problem.** Both parties must read all that the tap links, and that had grown to 25,000 of our lines, spread over the repository. It held the office's statistics, the key ceremonies, a profiler, the client's
parsers and every role's calls to the replicas, because they shared packages with what it runs. Our test listed packages, so it missed all that. The target was 15,000 lines in one folder, with under 5% unreachable.

**The lines are missed: 17,800.** The rest is met. [The auditor's guide](../docs/inspect/tap.md) has the result.

| Lines, without generated code | Before | After | What happened |
|---|---|---|---|
| Signed statements | 8,062 | 3,239 | `audit` became `core/wire`, `evidence` and `standing` |
| The API | 5,839 | 4,761 | `openai` became codecs, `api` and `internal/openaiclient`. One HTTP/1 server, not two |
| The replicas' client | 2,012 | 1,302 | `core/quorum`, which `internal/ledger` embeds |
| The accord's files | 845 | 252 | `core/config`; the ceremonies stay in `internal/accord` |
| `link` | 1,324 | 1,145 | Replay and decryption went to `inference` |
| `rpc` and `nonblock` | 1,917 | 2,021 | One non-blocking socket, which `api` uses too |
| Start-up and metrics | 987 | 1,007 | Our own metrics and flags; the profiler and the folder's guards went to `internal/process` |
| The tap itself | 3,500 | 3,619 | |
| The rest | 469 | 469 | |
| **Our own** | **24,955** | **17,815** | About 500 of these are features that came meanwhile |
| Other modules | 25 | 14 | age, SSH, kong and the Prometheus client are gone. 166,000 lines are left, of 222,000 |

`go test -v ./core/cmd/tapseal-tap` prints the second column. `deadcode ./core/cmd/tapseal-tap`, from x/tools, finds 13 unreachable functions of 89 lines with their comments, which is 0.5%.
That tool takes every exported method of a type that reaches an interface for live. Counting only what is referred to by name, about 400 lines are unused, or 2.3%. Most are small methods of types that the tap does need.

## What was merged

**Two HTTP/1 servers.** [The short path](http-server.md) took the usual request, and handed anything else to `net/http`. So an auditor read both, the hand-over, and a scanner that watched `net/http`'s input for
a second length, which that server hides. Now our parser takes every request, and shares its routing and headers with HTTP/2. With the next change, that saved about 300 lines.

We had feared a parser of our own for the unusual cases, but the safe answer to most is to refuse them. A head with a folded line or two lengths gets 400, and one whose lines end in a bare line feed is never answered.
`FuzzHead` holds that `net/http` reads every head that we accept in the same way. Clusters on the fake clock used to take `net/http`, and now run the server that is deployed.

**Two non-blocking sockets** are one. That saved almost nothing, but there is one place that makes a raw `write`.

**The Prometheus client** was 33,000 lines in seven modules, for gauges, counters and one kind of histogram. Ours is 145, so this change made our own count worse. Of the process's metrics only three remain.

These figures are from 32 AMD EPYC cores, three runs of each in turn, with `tapseal bench --pace 0,50 --rate 18000,2000 --duration 8s --interrupt -- --https`.
The host took five cores during the first run of the first row. We have no such cause for the last run of the second.

| 18,000 a second | Taps' cores | Added p50, ms | Added p99 to the first token | Taps' cores at 2,000 paced |
|---|---|---|---|---|
| Two servers and two sockets | 3.8, 3.5, 3.7 | 23.8, 11.9, 13.3 | 156, 18, 24 | 6.3, 6.6, 6.6 |
| One of each | 3.5, 3.7, 3.5 | 12.1, 12.2, 11.8 | 20, 18, 43 | 6.5, 6.1, 6.8 |

`TestFloodsUnderAReleaseScheduleCountAgainstNobody` passed three times of three on that machine, both before and after. Ordinary clients' median wait under those floods was 0.4, 0.4 and 1.2 s before, and 1.1, 0.6 and 3.5 s after,
which may be a loss. On three shared cores the test failed both before and after, because probes got no receipts in time.

## Why not 15,000

| What could still go | Lines, estimated | Leaves | The price |
|---|---|---|---|
| Tuning: threads, the collector's headroom, the kernel's timer, prefetching | 220 | 17,600 | Measured below |
| Our HTTP/2, for `net/http`'s | 530 | 17,070 | [12.8 cores for 3.7](http2.md), at a real model's pace |
| Then our HTTP/1 too | 750 | 16,320 | [A third more CPU, and up to three times the memory](https.md) for a stream |
| Framed streams, for gRPC's | about 550 | 15,770 | Two more wake-ups for each message, on three hops of a request |
| The Responses API, or the release schedule | about 650 each | 15,100 | A feature |

So giving up every fast path would not reach the target, and we gave up none. We tried the cheapest, the first row, with a fixed `GOGC` of 400 and the same command at 20,000 a second.
It added 13.1, 13.5 and 12.7 ms at the median, and 23, 41 and 22 at p99. With the tuning that was 12.1 and 12.1, and 18 and 19; a third run was spoilt by the host. The limit is 25, so the tuning stays.

We had guessed that moving code alone would give 16,000. That guess came from an older tap, before it had HTTP/2, retirements, or its defences against a lying replica.

## What we left

- **TOML**, 8,000 lines. The box would need a second form of the accord and of its key, and somebody would have to trust the conversion.
- **gRPC**, 76,000 lines. Its quotas would have to be built and flooded again. It is the largest thing that could still go, and may take some hundreds of our own lines with it.
- **`largeTurns` beside `turns`.** One limits how many long parses run at once, and the other when short steps begin. We saw no shorter way to do both.
- **Joining small files** would save hundreds of lines of imports, and no reading.

## The limit rose to 22,000

Closing the known losses and leaks added about 2,000 lines to the tap: [padding](padding.md), [amendments as edits](amendment-edits.md), [reminders](reminders.md), vouchers, [state files](state-files.md) and running counts. Removing the spares gave back under 200.
A search by name found about 450 lines that the tap links and never calls, and 200 more in other roles' branches. So moving code cannot bring it back to 20,000. That needs a mechanism to go, such as the second transport, or the parsers in the key's process.

## The limit, raised to 31,000

The tap had 28,500 lines, and the fixes of the known losses and outages added about 2,000. They are leases, the sharing of room, a true `/health` with connections' tenures and the PROXY protocol, the APIs' required members and refusals, the second digest, and the table of signers. Each removes a wrong answer or a way to stop the site, and we found none that could live outside the box.
