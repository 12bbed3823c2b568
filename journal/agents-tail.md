# The slowest of agents' calls

## The problem

On 32 cores, 1,875 agents' calls a second added 289, 29 and 31 ms at p99, against an aim of 25. The audit took 9.8 to
11.8 cores, against 7. At [a paced site](agents-at-a-site.md), an agent's first token waited for two writes in a row.

A build that noted each call's time at every stage gave these means, in ms, with 0.1 cores stolen:

| | Upload | Parse | Hash | Link | Cut | Recipe's write | Round | Frame's write | Commit | In all |
|---|---|---|---|---|---|---|---|---|---|---|
| All calls | 0.8 | 0.5 | 0.4 | 1.2 | 0.7 | 6.1 | 1.5 | 3.2 | 3.0 | 17.4 |
| The slowest 2% | **22.5** | 1.0 | 0.7 | 2.5 | 1.1 | 8.0 | 2.3 | 4.6 | 4.1 | 46.9 |

## Uploads

Linux holds back the acknowledgement of a request's last segments, so that the answer can carry it. A client that uses
BBR takes that wait for a slow network. `TCP_INFO` showed such clients pacing their uploads at 2 to 6 MB a second, on
loopback. The tap now sets `TCP_QUICKACK` before it parses a body of over 32 KiB. It does not under a release schedule,
where the time of that packet could be a signal.

| Of 2,400 calls on real processes, those that took over 25 ms, with bytes unacknowledged for 20 | |
|---|---|
| Before | 147, 163, 188 |
| Acknowledging at every read | 5 |
| **Once, at the body's end** | **6** |
| The same, and at a prompt's last slice in the gateway | 4. The link's own pace fell under 100 MB/s for at most 4 prompts either way |
| Those two, and at the body's start | 0. That would be a second place in the tap, for HTTP/1 alone |

In a small model, clients with Reno never slowed down so. They may gain nothing.

## Two writes in a row

| Option | Mean of the stages above | Cost |
|---|---|---|
| Recipes leave every 4 ms | 17.4 | |
| Each leaves at once (with more threads too) | 15.0 | 1.1 cores in the vaults, and 0.6 in the gateways |
| A frame leaves before its recipe is confirmed | 14.9 | Every stream on the link waits for a recipe that is late or refused, and a failed one ends the connection |
| **At once, unless one has left in the last 4 ms** | | Busy gateways send as often as before. Many quiet ones share fewer syncs |

The choice ran on the fake clock, with 30 calls a second for each gateway among chats, and rounds of 8 ms. These are the
median ms to the first token:

| A sync takes | 1 ms | 2 | 3 | 4 | 5.5 |
|---|---|---|---|---|---|
| Agents, before | 12.1 | 18.0 | 21.4 | 26.0 | 32.0 |
| After | 11.5 | 16.4 | 20.3 | 24.8 | 32.0 |
| Chats, before | 7.7 | 11.3 | 14.4 | 18.5 | 22.7 |
| After | 7.6 | 11.4 | 14.3 | 18.0 | 23.8 |

**That gains only 1 ms, and the writes are still in a row.** Overlapping them made agents as quick as chats, but only
while no recipe is late. A real engine reads the prompt during the first write in any case.

## Processor time

| Change | Before | After |
|---|---|---|
| A vault checks 32 sources without a search of each file's index. That was a tenth of its time | 15 to 22 µs | 2 to 8 |
| It reads them without opening files that have only their end marks | 880 µs | 570 |
| A new pack's text is allocated once: bytes allocated for a call | 320 to 370 KB | 210 to 370 |
| Not kept: [joining the prompt from runs of the body](../experiments/onecopy), in one pass for three: 3 MB of code | 6.8 ms | 7.0 |

The first two are `BenchmarkARecipesSources`. All four ran on a busy machine.

A prompt still takes about 24 passes: 17 in the tap and 7 in the gateway. But all copying and clearing is only a tenth
of the tap's time, and the two hashes a sixth. System calls and TLS take over a quarter.
**1,875 plain chats a second took 6.9 cores with their server,** on a host that stole 1.9, because nearly every answer
has a frame to itself. So no change to a prompt's path can reach seven.

## The result

`tapseal bench --pace 0 --duration 6s LOAD -- --epoch=5s --samples=100`, at `d0168216`, which has other work on frames
too. The old build did not run in turn. Times are added ms at p99. Nothing was refused, and every verdict was a match.

| | Aim | | | |
|---|---|---|---|---|
| `--rate 1875 --agents 1` | 25 | **33.1** | 22.4 | 20.1 |
| The audit's cores | 7 | **11.4** | **10.6** | **10.3** |
| Stored for each new byte, without samples | 1.25 | 0.83 | 0.85 | 0.83 |
| Cores stolen | | 1.59 | 0.04 | 0.03 |
| `--rate 8000 --agents 0.15 --huge 0.001`: chats | 25 | 19.9 | 16.8 | 24.1 |
| Agents | 25 | **26.8** | 23.0 | **32.3** |
| Calls of 3.5 MB, of which a trial has about 50 | 75 | **78.0** | 49.2 | 69.7 |
| Cores stolen | | 0.18 | 0.11 | 1.35 |

On the fake clock, storage took 0.62 of the budget in one epoch, and 0.69 over three lifetimes. With racks it took 0.73
and 0.81.

The sizing guide's cores are those runs': taps took 4.3, vaults 3.2, and gateways 5.0, of which about half is the stand-in.
Its memory is from [10,000 open calls](large-prompts.md#other-checks), and for gateways from
[a steady load](agents-at-a-site.md#what-is-left), where the collector doubles it. We assume the same of what a tap keeps.

## Wrong guesses

- That the slowest calls were the largest, or waited for the disk. They were only 40% larger.
- That fewer passes would save cores. Copies within the cache cost less than the lists that avoid them.

## What is left

While every prompt is new, as after all gateways restart, calls wait over a second. That backlog clears in 2 s, but took
7 s in the first trial on a new VM. The worst earlier results were also first trials. Before the runs above, 16 GB of the
VM's memory was touched and its disk synced, and no such trial came. That suggests the cause, and does not prove it.
