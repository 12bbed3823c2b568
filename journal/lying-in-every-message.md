# A liar that knows no protocol

**The problem.** Every liar in the tests was written with an attack in mind, and the explorer had none. So P9 was checked only against the lies that we had thought of.

| Option | |
|---|---|
| More cheats in the replica | Each is one idea, and must be rewritten whenever the replica is |
| A proxy with the liar's key | No hook in the product, but it must speak gRPC, framed streams and gossip, and doubles the cost of TLS |
| **Three hooks in `core/rpc`, and lies by reflection** | Chosen. `test/liar` drops, delays, repeats, refuses, replays and corrupts any protobuf. It also changes the statements inside, even within Raft's entries, and signs them again, alike for all or differently for each peer |

A liar that lies in every message has stopped the audit within a second or two, and then P9 holds for want of anything to attack. So each run has it follow plans, each of a few tactics on some methods and peers, and lie in everything only at the end.
Three times in four it starts as Raft's leader. Half of the runs have six replicas, and half have a cheating operator, so that there are mismatches to hide.

| P9's words | The check |
|---|---|
| hide a committed exchange | Every receipt is traced to its epoch by the second verifier, and complaints about true receipts are never upheld |
| change a root or a verdict | Whatever verifies, from any replica, the liar too, agrees with all that was seen before |
| remove a saved vote | A vote that enough honest replicas have shown is in every later export, and in every complete reading. A saved mismatch is in every new reader's standing |
| make a claim violated | None ever is, but the cheat's answers |
| get a party blamed | No finding names anybody but the liar, the replicas or the inspection. That is stricter than P9 |

## What it found

| | Fix |
|---|---|
| One false refusal of a status call made the caller's process exit, whatever its role. It happened in 3 of the first 5 runs that got so far | Every client now needs two replicas' word for a refusal, as only checkers did |
| A false commit index or term made etcd's library panic, and with it every honest replica. It happened in 7 of 20 runs | The library starts again from the disk, in the same process. Tests with no liar still fail if it does |
| A false count of seals made a checker report its probes for an epoch that had not begun. The replicas refused the report, and the counts were lost | A node takes a new seal from two of a majority |
| In the lanes' simulation, which has the same liar: it changed the counters in a true head. The others held that head's records and looked no further, so an honest replica put it in its cut, which nobody could cosign. It was seed 219 | A head's signature is checked before it goes into a cut |
| With a grace of 5 s, a checker was called absent. It could wait 5 s for one replica before it asked another. It was 1 run of about 90 | It waits for at most a quarter of the grace |

We first caught the panic around each message. That was not enough: a term of 2⁶⁴−1 is accepted, and overflows at the next election.

That term also stops Raft for good, and a reading needed Raft's quorum. So in about two runs of five, a new reader could not read the epochs even with the liar switched off. It was told so, and was still shown every mismatch. [Readers now need no Raft](facts.md#readers-need-no-raft).

## Can it fail?

`TestTheLiarExploitsPlantedBugs` takes away one defence at a time, and requires that the ordinary seeds break the matching clause. We also planted "believe one replica that a receipt is missing", and no run caught it in ten minutes:
the liar must be asked first, and must set one field to one value, which we put at one complaint in a thousand. Nor was a reader that believes the first replica to answer caught, in the few runs that we had time for. A liar that knows no protocol is weak wherever the lie must be exact. So the aimed liars of the simulations stay.

Amendments and their gossip [were added later](what-a-liar-can-add.md#an-amendment-that-the-ledger-never-took).
