# Bodies of 32 MiB

**The problem.** [Five pictures ended a Codex thread](bugs/five-pictures-end-a-thread.md), since no accord could allow over 8 MiB. To take more is easy. But a request that is served must be opened if it is drawn, and the draw by work nearly always finds one so large.
Its opening is one message from a vault to a tap, on to the replicas, and to each checker. It would not have passed these:

| Limit | Was | What would have happened |
|---|---|---|
| A caller's quota at a tap or a replica | 42 MiB | The server stops reading halfway, for good |
| The largest blob that a checker believes in | 25 MiB | No verdict |
| A checker's memory for blobs | 50 MiB | One slow replay holds up all others |
| A message, for the copy of a drawn case | 64 MiB | A mismatch is kept on one disk only |
| The time that a tap has to take an opening | At most the deadline | On a slow network every attempt is given up |

## Options

| Option | Against |
|---|---|
| Raise each constant for the largest accord | An accord of 8 MiB would lose its bounds: each vault could hold 162 MiB of a tap's memory, and not 42 |
| Send openings in parts | Not built. It bounds the quotas, but a tap must still hold the whole to check it before any byte leaves, and a checker to replay it. A reveal would name several blobs, and their order is one more way to signal |
| Open a picture by its hash | A replay needs the picture |
| **Count bytes by a weight that falls as `max_body` rises** | Chosen. `Accord.OpeningWeight` is the one rule. Each limit holds as many of the largest openings as before, and for an accord of 8 MiB nothing changes |

**An amendment can only raise it.** An exchange outlives epochs, and a follow-up opens text long afterwards. With a limit that never falls, the latest terms bound every opening, and nobody has to know under which an exchange was admitted. Taps admit by the terms in force.
The ceiling is 64 MiB, where an opening is still one message of under 96.

**The cost.** A lying replica can hold a checker's call for three minutes, and not two. Earlier releases refuse a raised limit, so `accord propose` says who must upgrade.

The last release's Go package also refused every new accord, for a limit that no client uses. To keep 8 MiB as the default would end Codex threads, and that package refuses an optional key that it does not know.
So the default is encoded as 1, a size that no request has. That costs one special case in the format, and users need not upgrade.

## Memory

We first took the bounds on messages for bounds on memory. But an opening is copied at each step, [and that was most of it](bugs/large-openings-fill-the-vaults-memory.md).
These are the peak resident MiB of the worst of nine vaults, with all nodes on three busy cores. Each is one run, of requests sent one after another.

| Change | 1 body | 4 | 14 |
|---|---|---|---|
| None | 1,170 | 2,600 | |
| A vault with a large opening is not taken for dead; a large case goes to one keeper at a time; four copies fewer | 522 | 985 | 1,695 |
| The server's side keeps large messages out of gRPC's pool | | | 1,825 |
| **And the client's side** | | | **1,024** |

The first row's changes were not measured apart. They also took the openings of four bodies from 28 to about one each.
In the last run the tap took 385, replicas 586, gateways 528 and checkers 885. A heap profile showed 230 MiB in use, so much of the rest is the collector's headroom. We left that, since it is set for speed.

## Chats beside such bodies

`TAPSEAL_LONG=1 go test -v ./test/clients -run ChatsBeside` sends 200 chats a second, and a body of 32 MiB every two seconds, through one link. It wants the first token within 25 ms at p99, and needs 16 cores.
It failed at first. On 22 idle cores, in one run, p99 was 6.6 ms alone and 30.3 beside the bodies. On busy ones it was 23 and 54, and the request log put most of the slow chats' time in the vaults and the commit. No chat failed.
The cause seems to be the one disk, which all the nodes share: with their folders in memory, on 32 idle cores, one run gave 5.9 and 8.1. That is no pass, since a real vault also syncs the chats behind its share of a large body.

Replicas, checkers and vaults each write an opening as one file, and its sync queued all of it at the disk at once. To see that alone, four threads each wrote and synced 32 MiB, while another synced 4 KiB every 2 ms. There were three rounds, on a busy VM with ext4.

| The large files are written | The small sync's worst ms | The large files' ms |
|---|---|---|
| Not at all | 4, 5, 7 | |
| Whole | 64, 68, 43 | 95, 98, 80 |
| In slices of 1 MiB, each followed by `sync_file_range` | 6, 6, 6 | 98, 93, 118 |
| **In slices of 256 KiB** | 4, 4, 5 | 109, 121, 134 |

A whole sync for each slice would also commit the file system's journal 128 times. The vaults' logs are left as they were, since they already sync about every 4 MiB.

**The test still fails in most runs.** These alternated, on a VM of 32 AMD EPYC cores that ran nothing else. Chats alone took 10 to 14 ms at p99 there, which is twice as long as on the earlier machine.

| | p99 ms beside the bodies | p99.9 | The run's processor seconds | The worst vault's MiB |
|---|---|---|---|---|
| Whole | 120, 33, 75 | 200, 81, 236 | 278, 229, 258 | 977, 885, 1,029 |
| In slices | 36, 21, 82 | 102, 34, 168 | 227, 230, 265 | 949, 963, 1,121 |

The ranges overlap, so only the small rig shows the gain. The three worst runs also took the most processor time for the same work, which points at the host, and not at the disk. We have not shown that.
Nor has it been timed with a machine for each node, where ten nodes' large writes would not share one disk.
