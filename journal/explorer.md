# The explorer

Each fresh check of the promises found losses that our tests had not, and all in aimed scenarios: random storms of 1,360 faults had found none. The three worst needed an amendment, or a load balancer, together with an ordinary fault.
The soak makes one amendment in four rounds, in real time. So `test/explorer` runs clusters [on a fake clock](fake-clock.md), with an administrator who never stops.

## Choices

**It has no checker of its own.** The soak's clients, history and second verifier are behind `promises.Checker`. The explorer adds recovery, complaints about true receipts, findings that no fault could have caused, and coverage over a later period.
It does not read openings, and has no cheats, accelerators or release schedule. The soak has those.

**Each seed uses only a few kinds of fault and task,** and prefers a few roles. This is known as swarm testing. A uniform mix almost never replaces four vaults in a row while one gateway stays out of touch.

**Faults stay within what is promised, so no failure needs excusing.** Several vaults are away together for at most a quarter of the deadline, unless everything is. One vault or replica loses its disk at a time, until its role is ready again. One clock is wrong at a time.
Everything else may overlap, for any time. The other way was to allow everything and excuse some misses afterwards, but a wrong excuse hides a bug silently.

**A failure prints a timeline,** of the amendments, the long faults and the last 15 events. Our first showed only the amendments and the latest events, and so left out the cut that had lasted the whole storm and lost the data.
We do not shrink failures, since a run does not repeat exactly.

## Can it find what aimed checks found?

We ran it on 02854a1, from before the fixes, with the fake clock added: seeds 1 to 138, with 14,081 faults. A run stops at its first violation.

| Bug | Runs | First seed |
|---|---|---|
| A valid receipt from another tap is called a bypass | 21 | 2 |
| Taps move, the vaults never hear of it, and reveals are missed | 12 | 9 |
| The same class: the vaults cannot call a tap that stands by | 1 | 123 |
| A gateway that missed amendments writes to retired vaults, and confirmed data is lost | 1 | 117 |

Ten more runs failed its checks of recovery there, and we did not trace those. Seed 117 logged the loss again in two of four reruns; all four stopped at a false bypass. With the fixes, seeds 9, 19, 56, 117 and 123 pass.

No action stages any of these bugs. But we knew them when we wrote it, and it did not find the last at once. An earlier version found the first two in 58 runs, and not that one. We then had the administrator repeat a task,
replace vaults twice as often, and left up to three nodes unable to call out for a whole storm. One run in 138 is still rare, which is the reason for the long tier.

We also gave it seven of the soak's planted bugs, with seeds 1 to 5. It caught `plaintext-in-a-log`, `prune-before-the-reveal` and `hasty-complaint` with seed 1, `verdict-from-one-vote` and `ack-before-sync` with seed 4,
and `close-without-fencing` with seed 5. Those five seeds missed `no-start-up-guard`.

## What it found after the fixes

In 328 runs, on several commits, it injected 33,429 faults among 3,169 of the administrator's actions, and checked 89,499 exchanges and 29,529 challenges. Two exchanges in five got a whole answer, so the storms are harsh.

Two runs failed, and one was a bug. Checkers probed with a model that an amendment declared only from a later epoch. Taps rightly refused it, so a healthy link looked dark, and a bypass there might have gone unseen. Checkers now ask only for what taps serve.

The other, seed 130, was a wrong check. It gave a retired vault a minute to exit, but a vault must stay while an exchange that it stored can still run: there until epoch 29, and the audit had reached 27.
Our first correction added the policy's longest exchange, about 55 s, to that minute. A review found that too lenient where the stay was already over, and too short where a later amendment had lengthened the epochs, in which the stay is counted.
The minute now starts when the stay's last epoch is closed, or should have been.

The very first failures, which are not in those counts, were also our own. A node must be started again when a swap of addresses is undone, or while its new address is still taken. And a retired tap's last lane is no outage.

## Seeds 1000 to 1399

We ran these on 3e0305f, on other machines. Four failed, for three reasons. Each reason now has an aimed test, which we saw fail first.

**Seed 1030: an honest operator missed a reveal.** All ten vaults were cut off from the tap, but four retired ones were not. They had no shares of the draw, and their questions about it ran the deadline.
An independent check had just found the same, and [its fix](old-terms.md#when-a-deadline-runs) was that a retired vault asks about no new draw. With that taken out the seed failed four times of four, and with it in, none of four.
But the fix looked before the vault read the draw, and took the list of vaults afterwards. A vault that was retired in between still cost an honest operator 48 reveals of 144, in `TestAVaultThatIsRetiredDuringADrawRunsNoDeadline`. Both now use one list.

We suspected one more way, and could not show it. A tap's word that a vault is asking can be 2 s old, which is the whole of the shortest deadline.
With that deadline we cut the vaults off at about 70 moments just after a draw, and no reveal was missed. On paper the margin there is nil.

**Seed 1137: repair leaked goroutines,** each with the shards that it had read. It had begun to ask retired vaults too, but its channel had room only for the others' answers.
The fake clock fails a test that leaves a goroutine behind, and that ends the process, so only 44 of that machine's 100 seeds gave a result.

**Seeds 1140 and 1250 were the simulation's fault.** A killed role's goroutines run on, and a gateway saved its accord while its real folder was being removed. It could as well have written to the empty disk afterwards.
A new disk now gets a new folder. After a plain restart, the dead process and the live one still share one.

## A hundred thousand faults

We ran seeds 1 to 1,120 on 4de5ba4, on eight AMD EPYC VMs of eight cores, in ten minutes. Seven machines finished, with 92,892 faults, 9,300 of the administrator's actions, 267,088 exchanges and 92,837 challenges.
No run lost data or accused anybody. Three did not recover, and the eighth machine hung. All four were the simulated administrator's doing, and the first two corrections had a second check.

| Seeds | What happened | Correction |
|---|---|---|
| 580, 649 | Two taps swapped addresses and swapped back. One had saved the first swap, could not bind, and so never heard of the second | The guide says to give a moved node the amended accord. The bubble compared only the first address with the last |
| 587, and 2185 of an earlier batch | The office came back with its first accord, after every node that it may call had moved | Nobody calls the office, so only a person can help, as the runbook says. The bubble now does that |
| 719 | The clock stopped | Each paused node with an old address set a timer that set one for each again, so they doubled every two seconds |

The first [has since been fixed](bugs/stranded-by-a-change-of-address.md), and [the second is open](bugs/nobody-calls-a-stranded-node.md). On 27a6e02 those five seeds passed, and so did 561 to 660 and 701 to 840, with 24,314 faults.

## Cost

A seed has about 100 faults, and takes 20 to 25 s of one core of an AMD EPYC. So 100,000 faults are about seven hours of one core, which `-seeds` divides among machines.
Our first version had 26 faults in a run that cost no less, because the cluster's own work is most of the cost. Faults are nearly free, so we made them denser and many of them shorter.

## Faults of many vaults at once

The explorer found none of the bugs by which [the deadline ran while honest vaults could not deliver](bugs/deadline-runs-without-vaults.md), because it kept any fault of several vaults well below a deadline.
Runs with even seeds now have three more, which may last for several deadlines: staggered starts, disks that fail reads, and a stall during a burst of requests, after which hundreds of answers end in one frame.

Twelve seeds passed with them. With a planted vault that takes any failed read for a loss, two seeds of eight had missed reveals, and a third a false alarm.

## Bookmarks, leases, room and patience

Each of those has a test of its own, in which the storm meets a state that it would not reach by itself.

| Test | The state | What it adds to the usual checks |
|---|---|---|
| `TestNoRestoreLosesWhatALateReplicaRemembers` | A majority of the replicas goes back, with any offices, checkers and taps. The other replicas return late | No replica stops for good, and no record is called lost |
| `TestNoFaultSpoilsATrueLeaseOrRenewsAStolenOne` | One replica's clock is far off, and taps' keys are replaced | A user's package accepts the leases of each true answer, and a thief gets no majority's |
| `TestNoGreedyClientCostsARevealWhileRoomIsShort` | Small vaults or nearly full replicas, and clients that send long prompts or give them up | |
| `TestNoFaultStretchesThePatienceOrLosesAVerdictBeyondIt` | The office or a checker stays away beyond the patience | Service has ended by then |

The first found [a wrong answer](bugs/late-fourth-replica-ends-the-accord.md) with its first seed.
