# Dated lanes

**[Replaced](no-service-in-a-wait.md): three replicas no longer serve while they wait for the fourth.**

## The problem

After a power cut, three replicas serve while the fourth is dead. They cannot tell that from a restore in which the fourth has the only current disk. It may then bring seals that have used a tap's next lane numbers, or closed its present lane. A lane can have only one history, so [the answers of the wait were lost](bugs/three-restored-replicas-lose-what-they-serve.md).

## The options

Only the last was built. The others were weighed on paper.

| Option | Outcome |
|---|---|
| Wait for the fourth | Loses nothing, and keeps every link down for one dead machine |
| Have the tap write the displaced records again, in a later lane | Receipts name the lane, and vaults prune a closed lane's shards. Both would need an alias |
| Reserve a spare number for each tap beforehand, or skip to the next million | The lost time may have had a wait too, and used the same number. Restoring one backup twice is enough |
| A random number | Lanes are ordered, in seals and in pruning. It could be below those of the lost time |
| Give every lane a number from the clock | One rule, and no wait to think of. But every restart would rest on the clocks, and numbers would stop counting restarts |
| **During the wait, take records only in a lane whose number is the replicas' present second** | Chosen |

Skipping numbers alone was not enough. A tap that kept running, cut off from the lost time, went on in a lane that a forgotten seal had closed. So that lane now ends too, which counts as a restart and cuts its open answers.
It goes on only if the tap and every office and checker kept running, since one of them then holds the pledge of any seal. A dated lane from an earlier wait is as unsafe as any other, so each cold start notes the taps' latest lanes.

The fourth's lanes fall between the old lane and the dated one. So a skipped number can get a claim from another replica, until a seal passes it.

## What a cheat gains

- **Hiding a lane.** Consecutive numbers had ruled that out. Now a seal is invalid if one of its own reports has records of a number that it skips, and a committed record is always in an honest report. A replica also endorses no seal that skips a claim which it holds, so an empty lane still counts as a restart.
- **Serving under a skipped number.** Replicas take no claim to it from a tap, no records, and sign no voucher, so clients refuse its receipts. A complaint is treated as for any lane that was never opened.
- **Hiding a gap.** A gap ends when the tap claims any later lane.
- **A signal.** The number is the earliest of the tap's and the replicas' clocks, in seconds, when the tap claims it. That tells a client when the link restarted, which it sees anyway.
- **Using the numbers up.** A thief of a tap's key could. So a tap's claim may be at most a day ahead of the replica's clock.

Old seals keep their rule. The clients in Python and JavaScript never compare two seals, and did not change.

## Wrong clocks

A number is safe if it is above that of every wait in the lost time. At first it was the second highest of the replicas' clocks. Two clocks that were ahead then, or behind now, [lost every answer of the wait](bugs/wrong-clocks-lose-a-dated-lane.md).

| Option | Outcome |
|---|---|
| Give no number while the clocks are behind the last seal | Kept. It covers a clock that a power cut has reset, but not one that resumes from the restored disk's last date |
| Give none unless all clocks agree within some bound | Needs a new constant, and a restore that is quicker than the bound still loses |
| **Note the latest clock, the tap's included, and wait until the earliest has reached that second** | Chosen. If any one is right, the number lies between the true times of asking and of claiming. Clocks that differ cost as much time as they differ by, and only while a replica is awaited |
| Lanes with random names and no order | Needs no clock. But seals, pruning and proofs of a missing record all take a lower number to mean a closed lane, and released clients check receipts by it. Not built |

At first a replica whose clock was behind the last seal was left out of that comparison, as one that had been reset. An independent test showed that it can be the one right clock, if the others dated the seal. It now holds the tap up like any other.

A tap whose last lane is dated ahead waits too, since the next number above it may be a forgotten one. An independent test showed it giving a wrong reason, and leaving about eight empty lanes when the fourth returned. It now makes no claim meanwhile. "A tap whose last lane is dated ahead says why it waits and leaves no empty lane" (a test that has since gone) failed without that.

A replica also refuses a new number from before its own start. A tap that was cut off in the middle of a claim could otherwise repeat it after the restore.

## What is left

If the tap's clock and all three replicas' are wrong alike, a number can still repeat. While lanes are ordered, nothing can prevent that but waiting for the fourth: the two restores then look the same to every running node, so neither can be sure to choose the higher number. That gives `records-lost`, and no accusation. "Wrong clocks lose no answer though none is right" (a test that has since gone) shows it, and is expected to fail.

The last release had no such loss, since it waited for the fourth. We did not go back to that, because the site must serve after a power cut that leaves one machine dead. The loss needs a restored majority and four wrong clocks, and it is reported.

## What a reset clock costs

On the fake clock, one replica's clock was set back ten years, and two links were tried for a minute.

| Faults | Now | `bab205ae` |
|---|---|---|
| That clock, a dead fourth replica, or both | Serves | Serves |
| A power cut, and that clock | Serves | Serves |
| A power cut, and a dead fourth | Serves after 6 s | Waits for the fourth |
| All three | Waits until the clock is set, or the fourth starts | Waits for the fourth |

## A wrong guess

We ended the old lane by telling its tap that it was fenced. The lane store passes that on only once it has fenced the lane itself, since a liar could otherwise end any lane. The tap then waited for ever. The reason here is the replica's own, so it has its own error.

## The tap's own check

A tap expects what it has released to be sealed within two epochs. An independent test showed it taking the fourth's forgotten seals for lies, and refusing requests until the next seal. A seal that is dated before a dated lane now only moves that expectation on.
Replicas that date every seal back gain what they gain by hiding seals: the tap stops after its limit in time. "Seals that are older than a dated lane break no promise" (a test that has since gone) has both sides, and failed without the change.

## Tests that changed

| Test | Change |
|---|---|
| `TestThreeRestoredReplicasTakeBackTheSealsOfALateFourth` | Five cases wanted `records-lost`, and now want every answer. It watches for a second root for 8 s, and not 6 |
| "A lane that a restored tap opens again is no fork" (a test that has since gone), "A fork is not judged until the absent replicas claims are copied" (a test that has since gone) | A number is no longer used twice by itself, so they set the replicas' and the tap's clocks back. Their checks are the same |
