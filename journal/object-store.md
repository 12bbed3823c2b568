# A write-ahead buffer in front of an object store

## The problem

The vaults are a distributed store of our own. It has [lost data](repair.md) more than once, and at a real model's pace much of the cluster's CPU goes on
sending each frame to nine of them. Every real operator already runs an object store. So we built the alternative, in `experiments/objectstore`, to be
adopted if it was better overall and the demo still needed only Go.

**It was not adopted.** It takes a quarter to a half less CPU, and far less code. But it is slower to reveal, is less available unless it has a fourth copy, and does not
notice when it loses data. And without Ceph or the like, the demo would have nothing that keeps data safe.

## What was built

- A gateway sends each block whole to three buffers, and it is confirmed once two have synced it. The product's writer and opener are unchanged, since three copies are a 1+2 code.
- A buffer seals its log file after 2 s. The buffer with a block's first copy uploads it, in one object with the file's other first copies.
- The other two drop their copies when they find the block in an object's index. If they do not, they upload it themselves, after 4 s and 8 s. Buffers never talk to each other.
- An opening reads each buffer's log, and ranges of objects.

There were two stores, each with nine disk servers on one machine. Ceph 16.2 codes 6+3 as it writes. SeaweedFS 4.53 keeps three copies until a command codes them 10+4, and by default does not sync, which we turned on.

Both designs ran as processes, with TLS, and got the same seeded frames: the reference prompts, eight uneven links, four gateways, Poisson arrivals, and a round every 4 ms.
There were no taps or replicas. After each run **every confirmed exchange was opened**, and verified against hashes that were made before the write.

## Without faults

On a 32-core AMD EPYC with one virtual disk, real syncs and nothing else running. The designs ran alternately, three times each, for 8 s. Each figure is the worst of its three. Nothing was refused or unreadable.

    go test ./objectstore -run '^$' -bench 'Healthy/(whole-20000|paced-1000)$/(coded|buffered)' -benchtime 1x -store ./ceph.sh -length 8s

| | 20,000/s, whole answers: vaults | Buffer and Ceph | 1,000/s at 50 tokens/s: vaults | Buffer and Ceph |
|---|---|---|---|---|
| Wait for a frame's confirmation, p50, ms | 2.6 | 2.3 | 2.1 | 1.5 |
| The same at p99 | 6.1 | 8.6 | 4.2 | 3.2 |
| At p99 from when the frame was due, so with hashing and compression | 15 | 130 (the others: 19, 20) | 7.6 | 5.8 |
| CPU, µs a request: the driver, with the gateways' writers | 216 | 175 | 2,618 | 1,598 |
| Vaults or buffers | 213 | 76 | 3,701 | 1,177 |
| Ceph | | 56 | | 226 |
| **All** | **428** | **305** | **6,307** | **2,996** |
| Stored / text, with parity | 0.62 | 0.61 | 0.73 | 0.69 |
| Logs besides, MB | | 505 | | 40 |
| Memory of vaults and store, MB | 397 | 3,713 | 356 | 1,173 |
| **3,000 openings, s** | **0.8** | **4.4** | 1.6 | 1.9 |
| Their CPU, s | 20 | 29 | 26 | 20 |

By arithmetic, the buffer also moves about 2.2 times the text over the network (1.2 to the buffers, 0.4 to the store and 0.6 within it), and writes 1.8 times the text to disks. The vaults move and write 0.62.
Ceph's memory was still growing from run to run, as its caches filled.

**The CPU is saved by writing to three machines and not nine, and the store only adds to it.** The next table shows that. It is from 8 shared cores of a busy Xeon, with the files in memory,
so it has no times, and its syncs are nearly free. Each is the worst of three runs of 15 s, at 2,000 whole answers a second (`-bench 'Healthy/whole-2000$' -store ./seaweedfs.sh -length 15s`).

| | CPU, µs a request | Of which SeaweedFS, with its coding | Stored / text | CPU of 3,000 openings, s |
|---|---|---|---|---|
| Nine vaults, 6+3 | 1,301 | | 0.62 | 6.9 |
| Three buffers and SeaweedFS | 947 | 184 | 0.72 | 15.4 |
| Four buffers and SeaweedFS | 1,043 | 190 | 0.72 | 16.6 |
| Three of the product's vaults, so three copies and no store | 792 | | 1.18 | 3.8 |

SeaweedFS pads each volume that it codes, which a run this small exaggerates: its best run took 0.63.

## With faults

One run of each, with Ceph, at 500 requests a second, on the shared cores (`-bench Faults -store ./ceph.sh`). That machine was too busy to compare short stalls.
An outage lasts 8 s. A run has 7,957 requests, or 9,941 for a fault of the store. "Lost" means confirmed and then unreadable. A dash means that nothing was refused or lost.

| Fault of vaults or buffers | Nine vaults | Three buffers | Four buffers |
|---|---|---|---|
| One is killed, paused, wiped, restored from an old copy, corrupted, or refused writes by its disk | - | - | - |
| Two are killed | - | **4,044 refused** | - |
| Two are paused | - | **3,973 refused** | - |
| Two are wiped at once | - | 29 refused | - |
| Three are wiped at once | 264 refused | **3,811 lost**, 38 refused | 103 refused |
| Three are wiped in turn, 5 s apart | - | - | - |
| All are killed for a second | 670 refused | 542 refused | 621 refused |
| All disks refuse writes | 4,293 refused | 4,157 refused | 4,030 refused |
| All are wiped at once | 4,417 lost, and **not ready** 45 s later | 3,819 lost, and **ready** | 3,817 lost, and **ready** |

Either design promises only that a new write survives one lost disk. Where two or three were wiped and nothing was lost, that is because slower vaults had had time to store their shards too.

| Fault of the store | Three buffers |
|---|---|
| One disk server is killed, paused, wiped, restored from an old copy, or corrupted | - |
| Three are killed; three are wiped at once | - |
| The S3 gateway is killed; the store is full | - |
| The S3 gateway is down while the three buffers are wiped in turn | **3,867 lost**, and ready |

- **The buffer hides a short outage of the store completely**, and Ceph came through every fault of its own. But a wiped disk server does not come back until an administrator, here the script, formats it again.
- **Losing all buffers loses more than the 2 s that they hold.** It lost about 8 s. The gateway goes on with its segments, and their later blocks cannot be decompressed without the lost ones. The vaults share that flaw,
  but when all nine are wiped they lose everything since the last pruning as well, which in a real epoch is far more than here.
- **The buffer has no repair.** It needs none while the store takes its blocks within seconds. When the store is away, copies that are lost stay lost. Mending that means inventories and copying between peers, which is the code that we hoped to delete.
- **Nothing in it notices a loss.** Its only test of readiness is an empty log. To an honest operator a silent loss is the worst kind, since it first shows as a missed reveal.

## The code

| | Lines, without tests |
|---|---|
| Could go: `vault/store` | 1,522 |
| `vault/repair`, and `repair.go`, `local.go` and `pauses.go` in `vault` | 1,121 |
| `vault.go` and `server.go`; placement and header compression in `shard` | 662 |
| **In all**, with about 2,200 lines of tests | **3,305** |
| Had to be added: the buffer, its log and its objects | 676 |

The 676 lines are not a product. They lack pruning, noticing losses, amendments, warning before the disk is full, metrics and credentials. They keep every object's index in memory, and a clock that is set back hides objects
from the other buffers. We guess that a finished one would be twice as long, which would still save some 2,000 lines. The writer, the opener and the revealer stay in either design.

## The choice

It is a closer call than we expected. We had guessed that a general-purpose store would cost more CPU than it saved, and that was wrong: fed objects of megabytes, Ceph is cheap.

It loses on these points:

- **The demo.** Ceph is over 200 MB of system packages. SeaweedFS is Go, but a 233 MB program, with a module that has to be built from its own folder, and its coding is a separate job. A folder that plays the bucket
  would leave the demo with no redundancy to show, and keeping the vaults for the demo would delete nothing.
- **The promise would rest on a store that we cannot inspect.** S3 has no call that says how many more disks an object can lose, or whether a write was synced. SeaweedFS's default is that it was not. And pruning would
  no longer mean that users' text is gone, if the bucket keeps versions.
- **Reveals take five times as long at a high rate**, and cannot be made at all while the store is away.

For an operator who already runs Ceph, four buffers with repair and a check for losses could well be the better design. The lesson for the vaults is that at a real model's pace, the number of machines that a frame goes to
is what costs. [Three copies, coded later](retention.md#coding-at-write-or-three-copies) was rejected partly because vaults would have to agree on when the copies may go. Here they needed no agreement: each drops its copy when it sees the coded one.

## What is not known

- The runs were seconds long, so everything was read from memory, and paced streams had not reached their steady number. Nothing was pruned, and nothing was revealed during a write or a fault.
- The driver's round was fixed at 4 ms. A gateway's is longer under load, which makes fewer frames, and narrows the difference in CPU.
- S3 was spoken in cleartext over loopback, which favours the store. Ceph 16 is old and was not tuned, which does not. SeaweedFS was not put through the faults.
