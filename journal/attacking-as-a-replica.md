# Attacking as a replica

**Its defences were replaced by [certificates](certificates.md).**

A separate check attacked P9 and P10, as one lying replica of four, then as the office and as one checker.
It was one short pass on a busy machine. Some attacks ran against whole replicas in one process, with real disks and gRPC, and the rest
against the rules or a fake replica. None ran against a cluster of separate processes.

The pattern in what worked: everything is signed, so a liar can forge almost nothing. But it can **erase**, and an honest node that keeps its memory only in the ledger then signs a second story.

## What worked, and is fixed

Each has a test that failed before the fix. The [threat model](../docs/inspect/threat-model.md) names them.

| Attack | What was shown | Fix |
|---|---|---|
| Erase an epoch's reveals while one replica is away, and wait for another to restart | A valid miss, with three lapses, for a challenge that had been opened. The threat model had said that a tap and a majority must restart | Each replica saves the reveals that it has seen |
| Write forged votes, ask an honest replica for its count, and disprove that with the true votes | A `miscounted` finding against the honest replica verified | Only an archived summary counts, since its bundle was verified first |
| Hide an amendment from a checker | The checker never learned of it. That it would then vote bad-opening after a change of key is from reading the code | Checkers also ask every replica, every 5 s |
| Pad the reply that holds a seal, which a tap passes on to the vaults | Repeated cosignatures and 2 MB of junk were accepted. The limit was 64 MB, and the vaults' deadline runs while they verify it. No miss was run | A bound on the reply |
| Sign a `history-lost` finding about a tap's lane | It verified with no loss in the accord. As an outage, it would explain that lane's gap | The finding must match the accord's signed loss |
| Put together a dissent from votes on two reveals of one challenge | It verified | The votes must name one blob |

For the first, we also thought of having the tap tell a forgetful replica to stop its clock. That needs no disk, but fails as soon as a second tap, which never heard of the reveal, stands by.
The file costs two fsyncs in each 200 ms in which a replica sees new reveals. We have not measured its effect on serving latency.

## What worked, and is not fixed

These are in the [threat model](../docs/limits.md), with their figures: erasing findings and votes, two verdicts for a late operator, leaving out third votes, and
choosing samples with the office's help. The first two need new durable state in the office and the checkers, and the last needs a new format. The programs for them were not kept.

Erasing, and leaving out third votes, were [fixed later](saved-evidence.md).

## What failed

In the simulation, below:

- Another epoch's draw, or an altered proof. The VRF's input is the epoch and its root.
- A draw whose deadline has passed already, or ledger time moved on by hours. Each replica times the silence itself.
- Reveals that the liar signs, to make the vaults prune. The stopwatch verifies each.
- A miss from too few lapses, from the liar's own repeated, or from another challenge's.
- Keeping openings from a majority of the replicas. The tap says that it holds one, which stops their clocks.
- Altered votes, or those of another challenge that has the same opening.

By reading only, with no program, we found no way to:

- Give a checker a false opening, draw or proof. It checks each against a signature or a hash.
- Have the office alone choose or predict samples before the root exists, or a replica alone steer them. One lacks a choice, and the other the key.
- Name an honest replica for a false seal by supplying a false predecessor. The seal names its predecessor's root.
- Keep the standing compliant by erasing a mismatch. The epoch then lacks verdicts, and is unconfirmed once it is overdue.
- As one checker, change a verdict, call another lazy, or stop a model that has been attested. Each takes two. One can refuse the first attestation, by design.
- As the office, learn more of users' text than the threat model says. Delivered bytes are rounded to 1,024, and tags are keyed with a salt. The one new bit is whether a vote has tags.

## The simulation

`TestSimulationOfChallengesWithALiar` takes two epochs from draw to verdict, with four or six replicas. Each honest replica has a ledger of its own, which the liar controls.
The rules, stopwatches and verification are real. Taps, the vault and checkers are models, so it does not test the relay or the checker. It is separate from the simulation of seals, and archives nothing.
Its operator opens each challenge at once or never, because a late one is known to fail.

250 schedules reached 771 matches, 257 mismatches and 138 misses, all true. Seven planted bugs were each caught within the first nine seeds, and two of those are the first two holes above.

    TAPSEAL_LONG=1 go test ./internal/replica/rules -run 'OfChallenges|AfterTheSeal' -v
