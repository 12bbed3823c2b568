# Lanes on disks that may be old, and what that costs

**The problem.** A record is released once a majority has synced it. But a replica may come back from a backup, empty, or with
a flipped bit, and an old copy looks like a good one. Its earlier acknowledgements are then false, and they may still be sitting in a
writer's count or in the network. The ledger has the same problem and its own answer, in [ledger-guard.md](ledger-guard.md).

## The options

Each row but the last is one line changed in today's code, and the random simulation finds what it loses.

| Option | What goes wrong | Found at schedule |
|---|---|---|
| Copy from any majority, oneself included | The other holder is the one left out | 8 |
| Copy from any majority of the others | Of five, two holders return empty and one vouches for the other | 195 |
| Copy from enough others, with no boot id | B acknowledges, is wiped, and catches up before anyone else has the write. Then C acknowledges | 24 |
| Boot ids, but a writer keeps the acks it has | The same, for a batch | 148 |
| Copy records but not fences | A closed lane's tap can reach a majority again | 178 |
| **Register a boot id, then copy; void acks from boots that are over** | Nothing, in 4,000 schedules | |

The rule is in `internal/replica/lanes/join.go`. It runs at every start, and also inside a running process after a failed write that it cannot
[repair from memory](full-replicas.md), so it is never cold, and a disk error needs no supervisor.

On paper it had two steps: register, then copy. It needs three questions, all answered by the same life of each source: which ids
do you know, register this one, what do you hold. Otherwise, of five replicas, X can answer while empty and catch up, and then Y,
the other holder, be wiped and answer: only a minority was ever bad at once, and yet no answer had the record. A boot id cannot tell
those lives apart, since a replica that is starting has not chosen one, so each life also has a random number.

## What it costs

- **With three replicas, one dead and one crashed stops service.** It resumes when the dead one runs again, even with an empty disk. A [clean stop](clean-stop.md) only pauses it.
  A store that trusted its disk would go on. With five, one dead and one restarted costs no request.
- **A start reads every tile**, so that "caught up" means whole: 0.3 to 0.4 s for five million records in the page cache. An hour of
  the full load is 29 times that, and 12 GB to read if the cache is cold.
- **An empty replica copies 0.5 to 1.1 million records a second**: two to five minutes for an hour of the full load, while the others serve.

These are from `TAPSEAL_LONG=1 go test -v -run LargeStore ./internal/replica/lanes`, on a 32-core Xeon VM at 2.3 GHz with one virtual disk, very
busy with other work. The hourly figures are scaled, not run. Its heap stayed under 25 MB for three replicas, at half a million records and at five million.

At first a wiped replica also copied every evidence bundle before it served, which after a year is tens of gigabytes. Now it leaves for
later each bundle that its sources alone hold a majority of. It is then no different from a replica that was slow to receive it.
A start likewise rehashes only 256 MiB of bundles, an arbitrary part of them, and leaves the rest to the scrubber.

## A liar's numbers

Taps and replicas kept the highest boot id (now called an incarnation number) that anybody had told them for each replica. So one false acknowledgement made a tap discard
the other replicas' for as long as its lane lasted, and the link's gap was held against the tap. One false registration made a healthy replica start over.
A replica could also ask for a clean stop's token in another's name, which spoiled that one's token. The options were weighed on paper, and only the last was built.

| Option | What goes wrong |
|---|---|
| A replica signs its number, and a tap passes a higher one on to its owner | It needs a new statement, a new format on disk, and checks in the tap. A liar can still keep a number from an attempt that failed, and end an incarnation with it later |
| Believe a number only from two replicas | Not enough for a tap: a quorum may have just one member that has heard of the restart |
| A replica that is doubted takes a higher number at once | The number must reach a majority before it is safe to use, and a liar can name the largest |
| **Believe nobody: count replies together only if none doubts another** | Chosen. It removes the merging of lists |

The proof of safety never needed the merging. It needs only that a quorum with a stale answer also has a member that knows better. So a liar now spoils only the quorums that it is in,
which it could do by silence. A replica's list changes in three ways (`numbers.go`): the owner registers, two sources agree while it catches up, or the owner answers that it is ready.
The last may lower a number. Without it, one honest replica that had heard of a failed attempt would doubt the owner for ever, and nobody could tell it from a liar.

Our first version kept the numbers of any acknowledgement. But a refusal can come from a replica that has just started on an old disk, and would have erased its earlier doubt. We saw that by reading, and not by a test.

`TestSimulationWithALiarAboutIncarnations` runs the usual faults, lost disks included, with such a liar that never stops. Before the change, the first two seeds each committed nothing on a lane.
After it, 1,000 schedules pass (`-schedules 12000`). Our first liar told the truth a quarter of the time, which was enough to let two planted faults heal.

Seed 480 of `TestSimulationWithALiarThatFences` used to fail, and the model was at fault: the taps' first streams died with an incarnation, which real ones do not. With only that corrected,
the earlier code passed seeds 0 to 1,499. Since a liar can no longer end an incarnation, that part of the model is now gone.

## Damage

A checksum does not find a bit that flipped in memory before it was taken, which is what ended the Yeti certificate log. So each tile
of 256 records starts with the tree's spine, and the scrubber rehashes it and compares it with the next one's. No proof leaves a replica before it
has been checked against the signed head. A damaged tile is fetched again, and a read in the meantime goes to another replica.

One case nearly stopped sealing for good: damage in a dead tap's last records, which only that replica has. Its head is the highest, and
nobody can be made to hold it. Such a replica starts over, and drops the lane only when its sources show that the tile was never confirmed.

Rot in the journal looks like an old disk, and is healed the same way. `tapseal fsck` cannot tell rot in the very last frame from a crash.

## The simulation

We considered writing the rules as state machines, with messages in and effects out. Only the writer is one. Catching up and cutting read far
better as straight code that asks and waits, so they are written against one interface, "ask these replicas", and the simulation runs
them as coroutines (`iter.Pull`) on one thread. `testing/synctest` would have given fake time, but not one order of events for each seed.
Journal, tiles and checksums are the real ones, on a disk that keeps a random part of its unsynced sectors and names.

After every event it checks that each majority that could answer includes a holder of each confirmed record, fence and blob. After the faults it
requires that everything heals, and that `fsck` is clean. `TAPSEAL_LONG=1 go test ./internal/replica/lanes` runs 4,000 schedules, in about ten minutes of CPU, and then plants
16 faults one by one and requires that each is caught. `-seed N -v` replays one.

It found three bugs in code that passed its ordinary tests:

1. After a restart, a shortcut returned a zero hash for a small subtree just before the last tile. Some proofs were wrong, and so were refused.
2. A replica that was catching up took such a refused proof for a fork, gave up on the lane, and declared itself caught up. Together the two
   left a confirmed record on one replica. Now a lane is given up only once a fork is proved or it is fenced.
3. `fsck` took an earlier generation's frames in the reused journal for damage, in 4 of about 4,000 schedules. Frames now name their generation.

We guessed wrong about how easily chance would find a stale answer. Even faults rarely wipe a replica in the moment between its answer and
the next one. So some schedules hold up one kind of question, and wipe a replica just after it has replied. One planted fault, acknowledging
before catching up, still did visible harm in only about one schedule of 4,000, so the simulation also checks that promise directly.

It does not cover what is outside its one thread: gRPC, and races between goroutines. Tests with real connections, under the race detector, do.
