# The slowest requests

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

The original is not given up. Whichever side has a quorum first confirms a block, so a needless twin costs some bytes and an early end to the segment, and no time.
A vault is late after 10 ms, or three times the usual wait if that is longer, so vaults that are all slow are not given twice the work.

**A wrong turn.** We first meant to cut the original short, with an end mark just before the twin's start. But a vault that has an end mark answers a read beyond it with nothing at all.
A peer that had not yet heard of the mark would take that answer to mean that the earlier blocks were torn too. So a side gets a mark only if it is whole.

`shard.Tally` holds the rules, and the vaults' simulation runs it on rings of 10 to 18, where three to five neighbours pause at a time. Beside its other checks, it requires that
every confirmed block has a way to be read on which each stripe had a quorum. It catches four planted bugs within its first seven seeds.

    TAPSEAL_LONG=1 go test ./internal/operator/vault -run 'Hedg'

**What is left.** A segment has one twin at most, so it still waits if three of the twin's vaults pause too. An original that never becomes whole has no end mark, so a later loss
of its first blocks is reported only as it is for [a dead gateway's last segment](repair.md#when-data-is-lost). A ring of nine has nowhere to go.
