# Facts that a restore within the open epoch lost

**The problem.** An independent test restored all four replicas to copies from after their last seal. They went on, as intended, since taps send their records again. But a proven bypass became a plain outage, and a confirmed follow-up order and a note were gone. A reminder covers only seals, settled epochs and amendments. Votes, reveals and records had each been given their own way back, and no other fact had one.

| Option | |
|---|---|
| Put every fact in the reminder, so that the replicas stop | The fact is lost all the same, and the accord ends |
| Each writer keeps its facts, and sends them again | Our first plan. But commands write orders and cases, and then exit. Exhibits and measurements are written by the very replicas that were restored |
| **The offices and checkers keep copies of all recent facts** | Chosen. It does not matter who wrote one |

Only the last was built.

**How it works.** Those nodes already hold a call open to every replica, for their reminders. The replica now answers it as soon as it has a new fact that nobody would make again. The node keeps that in a file until three seals have followed. A replica's new process counts no reminder until the node has handed its copies back, and after a cold start no seal comes before those reminders. Orders, notes and cases go only to offices.

Everything is verified in both directions. Each replica can have a node keep 8 MiB, so a liar crowds out nothing. Replicas take the copies only after a cold start, since they pass no quota.

**Cost.** About one more call to each replica in an epoch, and one more small file written, by each office and checker.

**What was left,** until [confirmations waited for the copies](bookmarks.md#confirmations), and checkers kept all kinds. A confirmation did not wait for the copies, which are made within 200 ms. A fact from the last moment before the restore, or one written while no such node could hear, has none.

An epoch that was archived in the lost time is archived again, with the same verdicts but perhaps another bundle. Readers now verify that afresh, once no replica of a majority names the bundle that they knew.
