# Bookmarks

## The problem

Four things said how far a replica's disk had come, and each had a hole.

| | Said | The hole |
|---|---|---|
| Founders | Which geneses began the history | [A liar could hide a second](bugs/liar-hides-a-second-genesis.md) |
| Pledges and stamps | Which slots were decided | [Only seals were announced beforehand](bugs/three-old-copies-decide-again.md) |
| A tap's word | How far its lane was committed | [It could lie](bugs/taps-word-gives-a-finding.md), or [be restored too](bugs/short-restore-passes.md) |
| The cursor of spares | Which facts were copied | [No confirmation waited for it](bugs/restore-loses-confirmed-facts.md) |

## What a bookmark holds

The plan was one signed counter for each replica, kept by others. Two disks that were behind would mean a restore, and each tap that had restarted would get `records-lost`. The options were weighed on paper against the existing tests, and only the last was built.

| Option | What goes wrong |
|---|---|
| A counter, and a finding if two disks are behind | Two of four lose nothing, so a power cut with two lost disks would give a false finding. So would a tap that restarted on its own disk, and sent every record again |
| A counter, and a finding if a majority is behind | The replicas must exchange their verdicts, and tie each to one cold start. Taps' disks still cannot be told apart |
| The same, with taps that show how old their own disks are | Taps hear at other times than checkers, so it needs a tolerance as long as the restores that it should find |
| **A counter, and the size and tag of each open lane** | Chosen. The replica compares what it had with what it has, once the others and the tap have given theirs back. It needs no threshold |

The tag is there because a restored tap uses its lane's number again. Only synced sizes go out, so a power cut never gives a finding. A bookmark is signed with an HMAC: only its maker reads it, so it needs no public format.

**Late holders.** After a restore the count rises again, and would pass a late holder's. So a cold start notes the count for each node, and compares that node's first bookmark with it. The node gets another only once that comparison is synced. Otherwise a crash would make the new bookmark look like one from the lost time.

**A wrong guess.** We first let any higher count make a seal wait for absent taps and vaults, as a higher pledge had. But the count rises every second, so a restore of a few milliseconds then waited for a dead tap, and `TestATapWhoseOnlyLaneIsLostSendsItAgain` failed. The bookmark therefore also counts seals and amendments, which is all that a tap or a vault can remember.

## Pledges for every slot

A cosignature now waits for one more sync and one reminder. Holders answer at once when a replica asks them to. While no office or checker runs, every slot needs every tap, as a seal did before.

## Confirmations

| A confirmation waits for | Outcome |
|---|---|
| One office or checker | Not built. Only that one's disk would bring the fact back |
| All of them | Not built. One dead checker would stop every note |
| **All that are in touch, and at least one** | Chosen. A node that dies, hangs or lies delays it by at most 2.4 s |

An exhibit waits only for those in touch, or their absence would hide a violation. Checkers now keep orders, notes and cases too. They could read cases already, notes are encrypted, and an order is public from the next seal.

## Second geneses

A replica that helps to begin a history draws an origin, and stops if it is shown its own signature on another. [That was rejected once](reminders.md#naming-the-founders), because empty disks would draw none. They now do, unless two of their sources have a history that has served.
While any disk remembers, an unused genesis beside a past simply counts as a lost disk.

A vault keeps no bookmarks. Before the first seal it therefore keeps [every replica's milestone](bugs/liar-hides-a-second-genesis-from-vaults.md), and not only a majority's.

## Three without the fourth

After a power cut, nothing can show that the dead replica's disk is not the only current one. The other three now serve, and decide nothing. Serving on old copies has two dangers, which waiting had not.

- The fourth may have a seal that closed a lane to which the three have since added. It needs the disks of the offices and checkers to have gone back too. At first any forgotten seal stopped the three for good, which [was a bug](bugs/late-fourth-replica-ends-the-accord.md). They now take the seal.
- A restored tap may write a second history of a lane that only the fourth has. That would have convicted it of a fork. A lane that was claimed during the wait, and has two claims, therefore gives `records-lost` instead. A tap that forks such a lane on purpose leaves its site unconfirmed.

The one amendment that is decided meanwhile is that which replaces the absent replica's key. Otherwise a replica whose key is gone would end the accord.

## What it costs

No request waits for a bookmark. Each replica syncs its facts once more in a second, and each office, checker and tap replaces a small file when it gets a new one.

These are on the fake clock, where a sync takes 2 ms and computing takes no time. Each of three runs had nine epochs of 20 samples, and gives their median and, in brackets, the worst.

| | Before | After |
|---|---|---|
| Confirming a note | 3 ms (4.5) in each run | 10 ms (10) in each run |
| From a seal to its archive | 2.00, 2.08 and 2.07 s (2.43) | 2.07, 2.08 and 2.07 s (2.37) |

Processor time on real processes was not measured.

## Tests that changed

| Test | Change, and why |
|---|---|
| `TestThreeOldCopiesWaitForTheFourthReplica` | If the tap has forgotten too, the three cannot tell a restore from a power cut, and now serve. They must still seal nothing, call no receipt missing, and lose no answer |
| `TestThreeOldCopiesWaitThoughNoTapHasServedSince` | Its case of a total cut became `TestThreeReplicasGoOnWithoutTheFourthAfterATotalCut`. Nothing can be decided during such a cut any more, and the wait was itself a known issue |
| `TestASecondGenesisOnEveryReplicaHidesNoLossInTheFirstEpoch` | If only a vault remembers, three replicas must give the reason, and none may be ready |
| `TestFalseFoundersStopNoReplica`, `TestOneSignerNeitherMakesNorHidesAnotherFounding` | They lied in the lists that are gone, and now lie about origins and unused disks |
| Those that write a long past beside a genesis | They first mark the genesis as used |
