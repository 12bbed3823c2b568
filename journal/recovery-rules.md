# One table of what a replica waits for

## The problem

Ten functions in two packages each decided part of whom a replica waits for after a start. They returned English, and the health check found nodes' names by splitting it.
They could be checked only through whole clusters, at about 5 s for each case. With two of the rules switched off, no test of package `rules` failed. Old and empty disks had bred 56 bugs, of which 18 were found after a fix (model-labelled).

## What was built

Package `recovery` has a view of the disk's notes and each node's last word, and a table of 19 rules. Each rule names the actions that it holds up, and returns nodes with a reason. It does no I/O.

| Option | Outcome |
|---|---|
| One rule for all actions: wait for everybody | Not built. It is what stopped every link for one dead machine |
| Keep the rules as methods of the store's state | Not built. A test would have to write a store for each case |
| **A plain view, and a table** | Chosen. A rule can be left out by a test, with no switch in the product |

## The test

The model makes copies of every disk, lets something happen, and starts the replicas again. It has an office, three checkers, two taps, three vaults and four replicas. Each is running, restarted, old, empty or absent, and a current office, checker or tap may have been cut off.
Nodes that are alike are counted once, and the replicas' 70 states come down to six kinds of cold start. That leaves 7,257,600 states, which take 6 s of one core.

Sixteen promises say what must never happen, and three that nothing waits without need. A second test removes each of the 19 rules in turn, and requires a state that breaks the promise which that rule is for.

It does not check how a replica fills in the view, or any race. Only the tests of whole clusters do. None of the faults that we made in building [bookmarks](bookmarks.md) was in the table.

## What it did not remove

We expected the test to show some rules to be needless. It showed none. Two are needed only for rare states: the moment for the office, when the copies are from before it was ever heard, and the wait for most vaults, when the other nodes were restored together with their memory.

**The clean stop stays too.** Bookmarks were meant to replace it. But when two of four replicas restart beside a dead replica and a dead checker, that checker may hold the only bookmark of a cosignature, so nothing is decided. After clean stops the seals go on: `TestTwoCleanRestartsBesideADeadReplicaAndADeadCheckerHoldUpNoSeal`.
Two holders for each pledge would cover that state, but three parties that are down would then stop every slot.
