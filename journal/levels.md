# Levels: upgrading one party at a time

**The problem.** Every upgrade so far stopped the site, needed nine parties at one instant, and could not be undone. A trial that went node by node, with one checker late, failed 879 of 1,214 requests.
[The first design](upgrades.md) let a build state a range of protocol versions, but nothing said *when* a node should begin to use the newer one. So each began at its own start: it made calls that others lacked, signed formats that they could not read, and converted its folder.

**The choice.** The accord says when. It has a level, which an amendment raises from an epoch. CockroachDB's cluster version and etcd's work like that. The level replaced both the protocol version and the data format's number.

## Decisions

| Question | Options | Choice, and why |
|---|---|---|
| Who says which level is in use? | Each pair of nodes negotiates; the replicas raise it once all have reported; **an amendment** | Negotiation cannot cover a signed or stored format, whose readers come later. An automatic rise takes away the way back. Amendments exist, have an epoch, and already travel ahead of every message. |
| How is it encoded? | A new field; **an optional key, absent at level 1** | A field would change every accord's identity. All three packages skip optional keys. |
| How does a lagging tap know that it may go on? | A table in the code, from each level to its tap level; **a second term** | The old tap has the old table. |
| When does an earlier build stop? | At the amendment's epoch; **when it hears of the amendment** | A message of the new level can reach a node before the seal does, but never before the amendment. It costs a forced raise its period of grace. |
| When is a folder marked? | At a start; at the first conversion; **before the amendment is adopted** | Our first plan was the second. But a new signed format is a stored one too, since replicas save votes and offices cache them, with no conversion at all. |
| Who converts? | A central pass at the next start; a central pass while the role runs; **each store, at its next write** | The first might wait for months. The second needs a lock on every store. |
| How does the operator learn of a late checker? | Only `enact` checks; a tap asks when the operator does; **the replicas add a bit for each node to their status** | The first finds out after the proposal has been sent round. The second lets the operator make a tap send, which is a way to signal. The bits cost no new call. |
| Where does a tap state its build? | In its certificate alone; **also in its claim to a lane** | The office never connects to a tap, and a replica's memory of a connection ends with its process. A claim is signed and kept, and each carries the date of the one before. |
| Which level has a new accord? | The newest that its maker speaks; **the oldest** | A party with the release before can then take part. |

`tap_level` is left out of files while it is 1, so that a search for `level = 1` finds one line.

## Holding formats fixed

| Option | For and against |
|---|---|
| Vectors of bytes | We have those, for what outsiders verify. They miss whatever nobody thought to add, and that is the case that matters. |
| Filling each type by reflection, and encoding it | Encoders have conditions that arbitrary values break, and the stores do not use one interface. Not built. |
| A hash of each file that encodes | Every comment would trip it. |
| **A fingerprint of each piece of code that encodes** | Chosen. It finds new formats by itself: about 800 pieces, in 2 s. A rewrite with the same bytes trips it, and a change of meaning does not. |

## What was measured

`test/levels` runs the whole upgrade on 20 real processes, under 50 streams a second: about 60 restarts, five crashes of replicas, and the office's death in the middle of its conversion.
These runs had three cores, on a machine whose load average was 130 to 260.

| Seed | Requests | Failed | Time |
|---|---|---|---|
| 899277 | 5,142 | 0 | 150 s, with the build |
| 706443 | 9,868 | **833** | 213 s |
| 706443, again | 4,180 | 0 | 94 s |
| 706444, twice | 4,503 and 4,494 | 0 | 103 and 104 s |
| 706445, twice | 4,327 and 4,847 | 0 | 100 and 143 s |
| 99687 | 10,321 | **45** | 221 s |
| 99687, again | 4,411 | 0 | 101 s |
| 99687 and three new seeds, with the folders in memory | 3,734 to 4,243 | 0 | 86 to 95 s |

**The two runs that failed.** In each, no majority of replicas answered for seconds on end, while no replica was restarting. Each time, the gateways of an unrelated cluster on that machine lost their vaults within a second of our first refusal.
Around the second, the kernel counted some task as stalled on the disk for 44% of a minute. Both also began two to four seconds after a tap's restart, so we suspected that the fence of its lane made a slow disk worse. It does not.

We put such a cluster on a disk that could be stalled at will, by freezing the file system under its loop device. These are the failed requests, of 50 a second:

| Stall | With no restart | 1 to 3 s after a tap's |
|---|---|---|
| 0.7 s | 0 | 0 and 0 |
| 1.1 s | 5 | 5 and 7 |
| 2 s | 88 | 92 and 75 |
| 5 s | 224 | 241 and 248 |
| 15 s | 745 | 763 |

Requests fail from the stall's start to its end, and no longer. So the two runs match stalls of about 1.5 and 17 s. A second guess was that a fence makes commits wait for the file system's own journal. With every sync, rename and deletion of the replicas' facts and folders delayed by 3 s, and a tap restarted, none failed in five trials.

No node can commit while every node's disk stands still, and real parties share no disk. We found nothing in the product to mend. The logs of those two runs were gone by then, so their cause is still inferred. The test now times syncs beside the nodes' folders, and prints the longest.

Seven more runs passed afterwards, of 3,843 to 4,391 requests each. Six were timed, and their longest sync took 48 ms.

The test does catch a mistake. With the new form of vote used at level 1, a replica that was rolled back never became ready.

On the fake clock, the level also rose across each of 42 faults of one node, and in five of six runs of the explorer. Those five failed at first, since the independent verifier rightly refused the form of vote that only the tag has. Under the tag it now reads that form.

## Two raises, and the tap level

A test with three releases, of levels 1, 1 and 2, and 2 and 3, showed four faults that two releases could not.

| Fault | Mended by |
|---|---|
| The third release ran while level 2 was signed and not yet in force | At its start a node asks the ledger for the oldest epoch that is not closed, and refuses if it does not speak that epoch's level. With no answer it goes on, since it may be needed for one |
| It refused any `accord.toml` that still had level 1, and so every old bundle, and every node with an empty folder | Readers refuse only later levels than their own. A node first fetches the amendments, and saves them. We forgot that at first, and an independent test found that it could not start after a power cut |
| The operator could never raise `tap_level` by itself: the replicas' bits said only who speaks the next `level` | A second bit for each node |
| A lagging tap, and the Go package, held later terms to today's limits and roles | They leave the audit's rules to the nodes that speak that level |

A mark in the folder could have replaced the question to the ledger. We did not build it, since it says nothing to a node with an empty folder, and would refuse an old backup for ever.

## The packages from before levels

The Go package of the release before 0.2.0 refuses a key that it does not know. An upgrade adds none, and level 1 is encoded as no key. We checked that package against an upgraded cluster, with and without accelerators, before and after an amendment, and against a new one.

It fails once the parties set `patience`, `[policy.fields]` or `engine_percent`, and a new accord with accelerators needs the last. Two designs would avoid that, and neither was built. The new terms could be hidden in the spare bits of old ones, which every later reader would then have to undo for ever. Or the console could withhold those amendments from that package, which would also hide a stolen key's replacement.

## Left open

- A new accord whose *first* terms have a later level's keys cannot be read by an earlier tap, since `accord.toml` refuses unknown keys. Amendments can.
- No format of a tap's has yet changed behind a tap level. The test raises only the number.
