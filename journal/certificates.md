# Certificates in place of the ledger's keys

**Raft was replaced by [ballots](ballots.md).** Its code and tests are in `experiments/raftkv`.

## The problem

After [findings became facts](facts.md), draws, reveals, votes and seals still lived in a Raft store to which a lying replica could write anything. So each replica kept a second, verified copy, and every rule had to say which copy it believed. Three holes were left:

- A liar could make the ledger pass for an old copy, which stopped the accord.
- It could erase reveals, and so get the checkers called overdue.
- A reader of a period trusted the ledger's count of frozen epochs.

## The options

| Option | Result |
|---|---|
| Close the three holes, and keep both copies | Each earlier round of that had found more |
| CometBFT, or no consensus at all | Both lost in [the first stage](facts.md#the-options) |
| Disk Paxos over the store of facts, with no Raft | Not built. It would save about 900 more lines, but it is consensus written by hand |
| Raft in memory only | Not built. After a power cut, replicas could be shown two values for a slot, and never certify either |
| **One store of facts; Raft as a write-once register; only certificates count** | Chosen |

## What was built

There is one store on each replica, and nothing leaves it on another's word. [`copy.go`](../internal/replica/copy.go) has its three rules: write twice to a majority, copy from a majority before answering, and catch up before counting.
Whatever can have valid rivals gets a slot. [`slots.go`](../internal/replica/rules/slots.go) has the four steps. A test kept Raft out of everything else.

These choices differ from the review's design.

- **Reveals are certified in batches, and not once for each epoch.** Checkers then vote only on certified reveals, and need not wait for the slowest opening. Bundles keep their format.
- **Nothing freezes an epoch.** An archive lists the votes that its bundle lacks, and those stay as facts. Endorsers refuse a bundle with missing votes until the grace is over.
- **Facts and Raft come back with the lanes.** One start-up guard copies the facts, and one proof of a clean stop covers the whole disk. Raft keeps only its own guard for a crash.
- **A replica spreads what it is about to show a reader.** So no later reader sees less.
- **Deadlines, gaps and full disks are each replica's own notes.** Only a majority's lapses make a miss.
- **The receipt window is measured by the lengths in later seals,** so a liar cannot hurry it, and a wiped replica agrees.
- **Raft's file is written whole.** It holds only undecided slots, so it needs no log, no compaction and no scrubbing.

The three holes went with the second copy. A loss now needs a seal that a majority cosigned, and any saved cosignature of it refutes the loss. A reveal cannot be erased. A reader takes the last archived epoch from its certificate.

## What it cost and saved

Lines of Go, without tests and without the lanes, which did not change:

| | At ef129ae | Before this change | After |
|---|---|---|---|
| The replica | 3,920 | 3,682 | 3,205 |
| Its rules | 4,891 | 3,845 | 3,386 |
| Raft, the store of facts and ledger time | 2,440 | 2,775 | 1,651 |
| The client | 1,914 | 2,125 | 2,197 |
| The office's reader | 902 | 1,118 | 957 |
| Together | 14,067 | 13,545 | 11,396 |
| Generated from their protocols | 4,258 | 4,769 | 3,877 |

## What is left

- **A liar can still stop the audit,** through Raft or by showing the replicas different proposals for one slot. Getting past that would take a view change.
- **Reading needs a majority that can sync.** Before, each replica served its saved failures alone. Now only `tapseal export --saved` works without a majority, and after a loss of disks only for archived epochs.
- **After the grace, a liar can archive a bundle without the third votes.** They still count, but stay in every replica's memory.
- **With six replicas, one dead and one full, a third cannot restart** until there is room, because Raft's guard needs a commit.
- A draw's `at` and `due` are one replica's word, and may differ between replicas until the archive. No rule reads them.
