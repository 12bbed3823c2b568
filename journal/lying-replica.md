# What an even number of replicas buys

**The problem.** An attack changed a few lines of one replica. It sealed early with a link's old head, the others cosigned, and an epoch that should have had 280
mismatches showed 600 matches of 600. With one more line it closed a live lane short, and a true receipt became evidence of concealment that verified. Cosigners
checked that a seal was well formed, and not that it was true.

## The arithmetic

A record is released when a majority has acknowledged it. A seal is made from what a majority says that it holds. The seal is sure to cover the record only if those
two majorities share an honest replica.

| Replicas | Majority | Two majorities share at least | May be down |
|---|---|---|---|
| 3 | 2 | 1 | 1 |
| 4 | 3 | **2** | 1 |
| 5 | 3 | 1 | 2 |
| 6 | 4 | **2** | 2 |

So the fourth replica, which adds nothing against crashes, is what makes one liar harmless. The same overlap means that at most one seal of an epoch is ever cosigned by a majority.
It costs one more machine, and a commit waits for the third fastest of four replicas instead of the second fastest of three.

With three or five, a receipt beyond a lane's end shows only that the tap or a replica lied. So a seal that closes a lane waits up to half a second for one report more than a majority.
If it comes, the receipt proves concealment as before. If not, the finding is `receipt-unproven`.

## The options

None but the last was built, so there are no measurements to compare.

- **A Byzantine consensus in place of Raft** would also keep the audit running. It needs the same four replicas, and would replace the store, its guard against old disks, and their tests.
- **Each cosigner compares the seal with its own lanes.** But taps keep appending, so a cosigner always holds more than the cut, and cannot tell how much less is honest.
- **The seal carries a majority's signed reports.** The cosigner then has a rule with one right answer. We chose this. The price is that a false seal takes its epoch's place in the ledger, and the audit stops.

A report lists sizes, and not the taps' signed heads: about 23 bytes a lane against about 280. With 1,024 lanes and four reports, whole heads would exceed the ledger's megabyte for a transaction.

## What the reports alone did not cover

These came from reading the code as the liar would.

- **Replicas believed each other's housekeeping.** One inventory that called a lane closed made an honest replica drop its tail, and then sign truthfully that it had fewer records.
  A claim that records had expired did the same. Now a replica believes such claims only as far as it has verified a published seal or a complete bundle itself.
- **A closed lane could come back.** A seal could list it as new, from record 0. The vaults have pruned those exchanges, so the operator would miss the reveals. Each seal now lists every tap's latest lane.
- **A receipt from a lane that was never opened** was concealment on one replica's word. It now needs a majority's signed fences.
- **One answer of "diverged"** made the sealer take a lower head, as it must for a tap whose key was cloned. A seal may now do that only if it carries the proof of the fork.

## How it is tested

Two seeded simulations have a liar beside the usual crashes, pauses and partitions. In `internal/replica/rules` it forges reports and seals, overwrites the ledger, and shows each
replica a ledger of its own. 100 schedules forged 4,493 seals. In `internal/replica/lanes` it falsifies its acknowledgements and its answers to the real lane protocol.

    go test ./internal/replica/rules -v -run TestSimulationWithALiar -schedules 800

Each has planted bugs that the liar must exploit. Neither runs Raft itself, nor draws and votes: a verdict is two checkers' signatures, which no replica can make.
