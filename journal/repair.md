# Repair: recorded placement, and readiness that is earned

## The problem

A review lost confirmed data in three ways. Each is now a test on running processes, which failed as follows before the change.

| What was done | Test | Before |
|---|---|---|
| A vault is replaced by amendment. Two others are then wiped, each while its neighbour is down | `TestAVaultIsReplacedAndOthersAreWipedWhileTheirNeighboursAreAway` | None of 29 stripes was whole, and the worst had 7 distinct shards. After two more losses, 20 of 20 reveals were missed |
| Four vaults are wiped in turn, each as soon as the last one is ready | `TestWipingVaultsInTurnByReadinessAloneLosesNothing` | The worst stripe had 5 shards, and 20 of 20 reveals were missed |
| Two vaults are away and return. `status` is green, and two others die | `TestVaultsThatWereAwayAreNotGreenUntilTheyHaveWhatTheyMissed` | 20 of 20 reveals were missed |

The first came from inference. A vault worked out which shard was its own from its distance to a peer on the current ring, and after an amendment it looked for
the index that seemed to be missing. An absent vault's shard seems to be missing. This was the second bug in that inference, and the test of the first fix accepted eight shards of nine.
The other two came from a readiness check that looked only at free space.

## Which shard belongs where

| Option | Cost | Why it lost, or won |
|---|---|---|
| Infer it from the ring, with more care | Nothing | It had been patched once already |
| Decide from a full inventory of who holds which index | Every vault must answer, or repair must guess about those that do not. Two vaults that rebuild at once can choose the same index, so duplicates must be found and deleted | One vault dead for good would stall repair, and deleting shards is a new way to lose them |
| List the nine vaults in every shard | 9 bytes or more, on a header of 22 | A quiet link's shards average 29 bytes, and its disk use was already at 0.94 of the limit |
| **Record the ring's number and the first position** | **2 bytes**, and none in an abridged shard | The accord already holds every earlier ring |

`shard.Rings` replays the amendments, and so gives each shard exactly one home. A shard moves only when its vault is retired: to the vault that the same amendment adds,
or else to the nearest one that has no shard of the stripe. So vaults that know different numbers of amendments never disagree about a vault that is still there.
No choice depends on who answers. No shard is rebuilt in two places, and so repair never has to delete one.

The shard's format went from 1 to 2. A vault refuses a folder with files of format 1, and says so.

## When a vault is ready

A vault is **caught up** if its last round of repair, begun at most 7 s ago and after any pause of its process, found nothing to rebuild. That round must have read to the end the inventories
of all but five of the other homes of each placement. Any stripe that still has six shards then has one on a vault that was read. It does not need those peers to be ready,
so a fresh cluster, a restart of everything and a dead vault cause no deadlock. Nothing but people and `tapseal up` waits for readiness.

The **margin** of a placement is the number of its homes that are caught up, less six. It is a lower bound, since a vault that lacks one shard counts as holding none.
An exact figure would need a count for every stripe, which is about 60 million an hour at the reference load, and it would differ only while repair is running.
A vault is **ready** if it is caught up and the margin is at least 1. `status` asks each vault only questions with a yes or no answer, because the office's key may call nothing that could return text. (The office can no longer reach a vault, so that is now [one call](smaller.md).)

## When data is lost

Three things look alike on the disks: a block that was lost, one that was pruned, and one that a dying gateway never finished writing.

- **Pruned.** Before a vault reports a loss, it asks each peer that had nothing for that lane's pruning horizon. A peer that has not read the seals since its start is not believed.
- **Never finished.** A gateway now sends a segment's end mark only once the whole segment is confirmed. Repair copies the mark even when it cannot rebuild the blocks, so it outlives them.
- **The last segment of a dead gateway** has no mark. Our first version took every short stripe there for unfinished. A test then stopped the gateways, wiped four vaults, and got a green status.
  Now each vault knows whether it has lost shards since it was last caught up. A short stripe counts as lost if those vaults could have made up its quorum of seven.

The copies of long answers have no end marks, and a gateway writes thousands at once, each to a segment of its own. One that died at that moment could leave more unfinished
segments than a vault remembers, which is 4,096. The vault then read its peers' inventories afresh in every round, and was not ready until the epoch was settled.
It now forgets unfinished copies once it remembers 1,024 segments (`TestThousandsOfTornCopiesDoNotKeepAVaultFromBeingReady`).

## The simulation

`TestSimulation` in `internal/operator/vault` runs the real planner, store, inventory and pruning on one goroutine, from a seed, with 3 to 18 vaults at the start. It plays the gateway, the network and the ledger.
It amends the ring, wipes disks, restores old copies, deletes files, and kills, pauses and cuts off vaults. After every tick it compares each vault's claims with what is on the disks. At the end every
surviving stripe must have each of its shards once, on different vaults. In half of the schedules the operator goes only by readiness, and nothing may be lost.

It catches all 18 bugs in `planted_test.go`, 17 of them within the first 12 seeds. At first it missed one, believing a peer that has not read the seals, so it gained a restart of the whole cluster with the replicas away.

    TAPSEAL_LONG=1 go test ./internal/operator/vault -run Simulation

## Measurements

These are from a 32-core machine shared with other jobs, at load averages of 50 to 100.

- At 500 requests a second, a wiped vault was ready after 1.1 to 1.3 s, with 0.3 to 2.6 MB rebuilt, and no request failed
  (`TAPSEAL_LONG=1 go test -v -run WipedUnderLoad ./test/retention`). A large vault takes as long as its repair, at 24 MiB/s.
- A quiet, paced cluster takes 0.957 of its text on disk, against 0.94 before and a limit of 1 (one run of `TAPSEAL_LONG=1 go test -v -run AQuietCluster ./test/retention`).
- Readiness does not flap. Under `tapseal load --rate 2000` for 20 s, all 1,593 calls of the vaults' `/readyz` gave 200 and a margin of 3.

## What is left

- The margin speaks of writes that are a round of repair old: normally a second, and at most 7 s. A newer one is only sure to be on seven vaults.
- If every vault that holds any shard or end mark of a segment is wiped at once, nothing on the operator's side remembers the segment. The loss then shows only when it is drawn.
- A dead gateway's last segment can also be lost unreported, if the vaults that lost it were restored from old copies, which they cannot tell from a restart.
- After two vaults lose their disks at once, an unfinished write can be reported as lost. The disks hold exactly what they would if it had been.
- With a vault dead for good, an unfinished write with five shards might have its sixth there. The vaults that lack it are not ready until its epoch is settled or the dead vault is retired. They still serve.
- With four vaults or fewer, one shard is a whole copy. A vault that starts cannot be sure that it lacks nothing until all the others have answered.
