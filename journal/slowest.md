# The slowest requests

**Its limit for surges was replaced by [overload](overload.md).**

## Three vaults that pause together

**The problem.** A stripe goes to nine neighbours and waits for seven. So three neighbours that pause stall every link that writes to them, although the ring may have eighteen others.
[paced-streams.md](paced-streams.md#the-gaps-of-a-second) inferred that from gaps of a second, and weighed three remedies.

| Option | What stands in its way |
|---|---|
| Send the late shards to spare vaults, which that page preferred | A confirmed block could then have five shards on its homes. Repair takes such a block for a torn write, and the vaults would say that they lack nothing. Repair, readiness, the margin and the reports of loss would all have to learn about spares |
| Send the same stripe to a second placement | The planner and the index know a segment by its name, and would have to know it by its placement too. An end mark would no longer mean that those vaults had every block |
| **Write the waiting blocks again, as a segment of another stream** | Chosen. Only writers and readers change |

We call that segment the twin. The vaults see what they have always seen: segments that are whole and have end marks, and segments whose last blocks are torn.
Neither the store, repair nor pruning has a new rule, and those are where data has been lost before. A reader that does not find a block within 100 ms looks for a twin as well.

The original is not given up. Whichever side has a quorum first confirms a block, so a needless twin costs some bytes and an early end to the segment, and no time. (With thousands of streams [that end did cost time](agents-at-a-site.md).)
A vault is late after 10 ms, or three times the usual wait if that is longer, so vaults that are all slow are not given twice the work.

**A wrong turn.** We first meant to cut the original short, with an end mark just before the twin's start. But a vault that has an end mark answers a read beyond it with nothing at all.
A peer that had not yet heard of the mark would take that answer to mean that the earlier blocks were torn too. So a side gets a mark only if it is whole.

`shard.Tally` holds the rules, and the vaults' simulation runs it on rings of 10 to 18, where three to five neighbours pause at a time. Beside its other checks, it requires that
every confirmed block has a way to be read on which each stripe had a quorum. It catches four planted bugs within its first seven seeds.

    TAPSEAL_LONG=1 go test ./internal/operator/vault -run 'Hedg'

Each figure below is the longest gap of any stream, in ms, in three runs of each version in turn. The machine was a VM with 32 AMD EPYC cores, with twelve vaults, three replicas, and eight HTTPS links that
took 1,000 requests a second at 50 tokens a second. A fault lasts a second, and a node that is cut off has the packets of its port dropped. No request failed.

    unshare -rn lab/bench/slowest.sh ./tapseal faults

| | `81159ce` | Now |
|---|---|---|
| No fault | 74, 71, 61 | 74, 64, 52 |
| **Three neighbouring vaults paused** | 1,096, 1,068, 1,069 | **66, 70, 64** |
| One vault paused | 98, 56, 55 | 55, 57, 62 |
| One vault cut off | 89, 62, 66 | 69, 65, 62 |
| One replica paused | 103, 69, 58 | 63, 64, 57 |
| One replica cut off | 98, 63, 70 | 66, 65, 65 |
| A vault and a replica killed | 63, 63, 69 | 69, 63, 58 |

So no fault adds more than 13 ms to the same run's figure without one. We had expected to find work in the single faults too, and there was none: neither quorum waits for its slowest member.
The old version's first run was on a busy host.

**What is left.** A segment has one twin at most, so it still waits if three of the twin's vaults pause too. An original that never becomes whole has no end mark, so a later loss
of its first blocks is reported only as it is for [a dead gateway's last segment](repair.md#when-data-is-lost). A ring of nine has nowhere to go.

## A link that surges

**The problem.** A tap refused nothing until its gateway had 4,096 exchanges open. Measured over HTTPS, a link that was offered five times its usual load did not even get that far.
Its tap ran out of processor first, so requests queued for seconds in front of it, and none was refused. [tail.md](tail.md#overload-measured-not-mended) had found that a smaller fixed limit refuses requests in every brief pause.

| Option | What stands in its way |
|---|---|
| Refuse when the first token takes over 50 ms | A real model takes longer than that with no queue at all |
| Learn each link's usual rate, and refuse above it | It wastes what is spare, and knows nothing after a restart |
| Fair queues at the vaults and the gateways | The queue was not there. On a shared machine it is wherever the processor runs out |
| Let the gateway say that it is overloaded | The operator could then close a link at will, and no budget would count it |
| **Each tap limits how many requests may wait for their first piece, once a queue has stood** | Chosen. Taps need not talk to each other |

The signal is CoDel's, the shortest wait in an interval, taken against the shortest ever seen. The limit is steered as TCP Vegas steers a window. `core/tap/overload.go` has no clock, and its tests
run it against a simulated queue. Those tests, and a trace of a real tap, showed four of our first ideas to be wrong.

- **We aimed at a delay.** All links on a shared queue see the same delay, so a light link that had begun to shed never stopped: it lost 21,000 requests in a simulated minute.
  Aiming at a number of queued requests makes the busiest link give way.
- **We counted a queue by its length.** A disk that is 20 ms slower gives a busy link a long queue too. Now it takes 40 ms, and shedding that does not help is given up.
- **We let the base delay creep up,** to follow a slower path. Under a limit the queue is never empty, so it crept for ever, and after a minute the other links' p99 was 36 ms.
- **We let one quick request prove that the queue had gone,** as CoDel does. An overloaded tap works in waves, and took seven seconds to begin shedding.

A link that is offered less than 2,500 streamed requests a second never sheds. That is what tells a surge from a starved machine, and it bounds what an operator can have refused by being slow.

On the same machine, flat out at 20,000 requests a second, the busiest link was raised from 5,400 to 25,000. The clients ran on the same cores. Figures are for the fourth to the sixth second, in three runs of each version in turn.

    unshare -rn lab/bench/slowest.sh ./tapseal surge

| | `81159ce` | Now |
|---|---|---|
| The link's answers a second | 4,547, 4,533, 5,908 | 3,969, 6,359, 9,509 |
| Their median, ms | 2,423, 2,394, 2,324 | 55, 49, 32 |
| Its other requests | Timed out in the client | Refused, with a p99 of 1,236, 1,498 and 43 ms |
| The other links' p99 before the surge, ms | 32, 68, 34 | 73, 25, 23 |
| and during it | 145, 102, 83 | 153, 150, 43 |
| Their requests lost | None | None |
| Refused when a gateway pauses for 200 ms | None | None |
| All links at 50,000 a second: median answer, ms | 2,076, 2,043, 2,039 | 2,189, 1,480, 1,206 |

**Both targets are missed here:** 5 ms for the other links, and 50 ms for a refusal. The machine had no processor to spare, and making the requests and refusing them took what there was.
Times are counted from when a request was due, so they include the load generator's own backlog.

We then gave the clients cores of their own (`SERVE_ON=0-15 LOAD_ON=16-31 RATE=10000 HOT=12`), and compared the commits just before and after the shedding, three times each. **It made no difference.**
On sixteen cores the cluster was already full at 10,000 a second, with a p99 of 250 ms or more before any surge. The surging link then answered only 1,800 to 2,600 a second, which is below the protected rate, so it was taken for a starved one.
Its requests waited 2.5 to 2.8 s with either version. In one run with shedding, 48 of the other links' requests failed. So the fixed 2,500 is too high for a small cluster, which still needs `--max-rate`.

**What is left.** A refusal costs a tap over half of what an answer does (84 µs against 150, on a busy Xeon), since the request must still be read, decrypted and parsed. So a flood takes processor time from whatever shares the tap's machine, however much is refused.
Unstreamed requests are refused with the rest, but a surge of only those is not noticed. Nor is overload at a real model's pace, where a link is below 2,500 a second and the damage is to the gaps.
Both still end at the gateway's capacity, or at `--max-rate`. A disk that suddenly takes 40 ms longer makes a busy link refuse requests for a second or two. No real engine has been measured.
