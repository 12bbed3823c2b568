# Pledges

**[Bookmarks](bookmarks.md) have since replaced the bare pledge, and cover every slot.**

## The problem

An epoch must never get a second root while any node remembers the first. After a cold start the replicas went on without a tap, some vaults or the fourth replica, if every office and checker had kept running and knew of no later seal.

But a node cannot tell being cut off from an outage of the replicas. These two looked alike to every node that was present:

- The replicas crashed, and a tap is dead. Service must go on.
- The replicas sealed an epoch that only that tap saw, and were then restored. They must wait.

## Options

| Option | Outcome |
|---|---|
| After a cold start, wait for every tap | Built twice. Four tests of service fail, since one dead tap then stops every link after any restart of the replicas. It also does nothing for a seal that only the fourth replica has |
| Tell taps of a seal only once an office or a checker has it | Not built. The second root is still made, and fewer nodes could notice |
| Seal nothing while no office or checker answers | Not built. One cut line would stop every link |
| **Say beforehand that a seal is coming** | Chosen. All four tests pass unchanged |

We had thought that no design could tell the two cases apart. That holds only while a seal can be made with nobody's knowledge.

## The rule

A replica's pledge counts the seals and amendments for which it can no longer cosign a rival. Once the ballots have chosen a seal, a replica:

1. Notes on its disk that it will cosign only that one, which raises its pledge.
2. Syncs, and gives the pledge in its answers to reminders. Each node keeps the highest from each replica, in memory, and repeats it in its reminders.
3. Cosigns once an office or a checker has repeated it, or else every tap.

So the offices, the checkers and any one tap together know of every cosignature. After a cold start, a replica does without the other nodes only if all of those kept running, and none holds a higher pledge than its disk. Three replicas that start without the fourth make the same check.

The disk has each pledge before any node does. So a crash in the middle of a seal never makes a sound replica wait. And a copy that has the pledge also has the note, and can cosign no other root.

A pledge is a bare word, so it can only make a replica wait for the absent, and never stops it for good. A node repeats it only to the replica that gave it, so a lying replica harms only itself.

## Cost

- A seal takes one more sync and one more reminder, of which a node sends at most five a second. With no office or checker it waits for the taps' reminders, which can take about two seconds.
- With every office, every checker and one tap away, nothing is sealed, and the links stop once the seal is overdue. `/readyz` names the tap, and any one of those nodes ends the wait. Nothing could be drawn in that state anyway.
- If every tap restarted with the replicas, the first seal waits for every tap and vault, even though the offices and checkers kept running.
