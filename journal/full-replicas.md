# Full replicas

## The problem

A review found two ways in which a full disk stopped service for good.

1. **The replicas filled their own disks.** With 128 MB each, and two checkers away for 90 s, openings piled up. When the checkers
   returned, every challenge got its verdict, but service stayed down, through restarts, with 78 MB of openings that nobody needed.
   Openings are deleted when their epoch is archived, archiving stores a bundle, and a full replica refused every blob. It also stopped
   ledger time, in which the grace period and the receipt window are measured.
2. **A foreign file filled one disk for 3 s, while another replica of three was dead.** A failed write made the lanes start over as if
   the process were new, and a start needs the other replicas. The ledger did not have this fault: it already rewrote its file from memory.

The tests in `test/replicas/full_test.go` reproduce both. Before the change, each gave up after two minutes without an answer.
Run them as root with `TAPSEAL_LONG=1 go test ./test/replicas -v -run 'Full|NoRoom|DoesNotFit'`.

## Freeing needs writes

| Option | What happens |
|---|---|
| Let bundles alone into the reserve | It ends the reviewed case. It is still stuck if a checker stays away, since the grace period never passes, or if the disk is full of undrawn records, whose openings have no room. |
| Delete openings at the freeze, before the bundle is stored | The same, since the freeze waits for the grace period. |
| **Refuse writes in the order in which they can wait** | The oldest epoch can always be finished, and finishing it makes room for the next. |

The reserve is still 1 GiB, or an eighth of a smaller disk. `internal/replica/lanes/space.go` divides it.

| Free space below | The replica refuses |
|---|---|
| the reserve | taps' records, draws and openings of all epochs but the oldest, and copying in the background |
| 3/8 of it | the oldest epoch's proofs and openings |
| 2/8 | copying in order to join the others, or to hold a cut |
| 1/8 | bundles. Ledger time stops, and the rest is left to the ledger |

Copying needs a tier because a seal takes the highest head of a majority, which a full replica may lack, and because replicas that
restart together must each copy what the others hold.

## Time must run, and deadlines must not

Stopping ledger time was what protected an honest operator from a missed reveal. We considered stopping it only while openings were
owed and refused, but then the oldest epoch's grace period waits for a later epoch's openings, which wait for the oldest to be archived.

So time runs, and each tick notes, in the same commit, the epochs for which no majority has room. Their deadlines start again from the
last note (`internal/replica/rules/full.go`). So does the office's time for its draw. This does not let an operator serve unaudited: a replica that
refuses an epoch's openings refuses records too. The exception is one opening larger than 5/8 of the reserve, which needs a disk under 300 MB.

## An epoch that does not fit

Clients decide how large openings are, so one epoch's may exceed a small disk. Replicas that refuse even the oldest epoch therefore
delete the openings that have every checker's vote, and the copies that lost a race between vaults. The difficulty is that several
challenges can share a blob, so a reveal that is still on its way may name a blob that looks finished.

| Option | What happens |
|---|---|
| Delete only in epochs that have all their reveals | It is safe, and does not help the epoch that is stuck. |
| Record deleted hashes in the ledger, and refuse reveals that name them | A vault offers the same bytes again after a refusal. If all nine had their blobs deleted, an honest operator would miss the reveal. |
| **Store later openings under a new salt** | The same bytes become a different blob, so nothing deleted can be needed again. Vaults and checkers see no difference. |

`internal/replica/rules/sweep.go` has the argument. Nothing is salted or swept until the oldest epoch is refused.

All replicas sweep at the same moments of ledger time. At first each swept every two seconds by its own clock. With 64 MB disks and twelve prompts of 8 MB, the
vaults' retries then refilled each replica before the next had swept, so an opening seldom reached a majority, and the epoch was still open after two minutes.
Sweeping together was not enough. With room for one opening, three vaults called three replicas, each replica stored its own caller's first, and none was ever
stored twice. So when room is scarce, a blob is offered to the replicas one at a time, in a fixed order (`winRoom` in `internal/replica/lanes/blobs.go`).
Even then the winner was usually an upload that had begun under the previous salt, and whose reveal was refused. So an upload takes the salt at the last moment,
and a sweep waits half a second after its new salt before it deletes.

## A failed write is a pause

| Option | What happens |
|---|---|
| Retry the write or the fsync | Linux may drop the pages, go on showing them, and report success the second time. |
| Open the disk again, and keep the boot id | It trusts the disk to be the one that was there before, and it may have been replaced by a backup. |
| **Write again from memory, and check the rest** | It trusts only memory and checksums. |

The shelf now keeps each tile in memory until a snapshot has synced it. That is about as much as the journal holds between snapshots:
12 to 16 MB with up to 64 lanes, and 128 MB at most. After a failure the replica answers nothing. Once a second it tries to write those
tiles and a new snapshot from memory, after checking that every older tile and pack of blobs is still there. If one is missing, the disk
is not the one that it knew, and it starts over and catches up from the others as before.

The simulated disk now drops a file's unsynced writes when a sync fails, and two new faults fail a snapshot's syncs and put an old disk
beneath a running replica. After every repair the simulation opens a copy of the disk without anything unsynced, and compares it with memory.
It catches four planted bugs: trusting a second fsync, writing no snapshot, and skipping either check.

## Results

On a 32-core machine shared with other jobs, with 256 MB disks in memory, in one run each:

| Case | Service resumed after |
|---|---|
| All three replicas full of openings, and both checkers return | 0.9 s |
| The same, with all three restarted while full | 0.9 s |
| The same, with one checker staying away and a grace period of 2 s | 2.9 s |
| One replica dead, and a foreign file removed from another's disk | 1.1 s |

A review then found that rival openings could still split the last room while a replica was down: the loser was refused by one replica, which is no majority, and went on to fill the other.
It now stops as soon as the replicas that are left cannot make a majority (`TestARivalBlobLeavesTheLastRoomToTheWinnerWhileAReplicaIsDown`).

## What still needs a person

- Bundles are kept for ever, and seals pile up in the ledger while nothing is archived. A disk that is full of those must be grown.
- If other files leave a majority less than an eighth of the reserve, nothing is archived until they are removed.
- An opening is deleted early only when every checker has voted. An epoch that does not fit therefore waits for an absent checker.
- A process that is killed after a failed write has lost its memory, and starts as any other does.
