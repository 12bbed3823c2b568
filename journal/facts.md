# Facts in place of findings

## The problem

The ledger is a store to which a lying replica can write anything. It was asked to be the evidence, the clock and the list of findings, so each of those got a second copy to defend it.
For findings that was [a protocol of suggestions, drafts and second signatures](findings-signed-twice.md), with rules for fair drafts and for agreeing on one version. It still failed in two ways.

- **The soak failed under `erasing-replica`,** because a finding that had just been listed could be replaced by another version. A liar that drafted first also chose the length of a true finding.
- **P9's clause about blame was not met.** A liar that led Raft could hold up a tap's claim to a lane, get the tap to claim lanes that it never used, keep a draw from the taps, or feed a checker slowly. Each was reported against the victim.

No promise needs replicas to agree on a finding. Only roots and verdicts must never change.

## The options

The figures for the two that lost are from a review's trials, on two cores of a busy machine.

| Option | Result |
|---|---|
| Keep the ledger, and add a defence for each attack | Five rounds had each found more |
| Run the rules on CometBFT (v0.40.1, embedded in four processes) | It commits in 225 ms at the median, and took 400,000 facts in 80 s. But three replicas stop when one is down, and six when two are. A disk that was full for 3 s killed consensus until a restart, three times of three. A wiped disk did not catch up past pruned blocks. It adds 22 to 86 modules and a second transport. And a liar can still stop the service through the lanes, and still [moves any measurement within the honest range](what-a-liar-can-move.md) |
| No consensus: each replica signs what it sees first, and a majority decides | An exhaustive search of one settlement found it stuck for good with no liar at all: one replica is dead, and two others have signed different outcomes. With three replicas and one wiped disk it gave two certificates |
| **Signed facts in a set that only grows, with Raft only to order decisions** | Chosen. Erasing, overwriting and writing first are not operations on such a set |

## What was built

Each replica signs only what it measured, and saves it outside the ledger. `evidence.Findings` is a pure function of those facts and of the epochs' own evidence. [The specification](../docs/spec/findings.md#how-a-reader-derives-them) has the rules.

Four choices differ from the plan.

- **One small fact for each wait, not a diary for each epoch.** A quiet epoch then costs no signature, no sync and no verification, and an exported finding carries only its own facts. The price is that a replica must know the limits, to know when to sign.
- **Gaps are measured, and not derived from watches.** A watch has no lane numbers, and misses a lane that lives for less than 250 ms. Adding them would have put up to 64 numbers in every watch.
- **An exhibit needs two dates before it is a finding.** The plan put an undated proof in the present. But the same two probes fit two lanes, so a liar could then have kept an old bypass in every period.
- **A party's clock stops while it calls.** Following each claim or draw through the ledger would have needed a rule for each way of holding it up. Taps and the office already call every replica four or five times a second, and a liar cannot stop that.
  A tap that calls and does not commit gains nothing: the time is still unrecorded, and the claim unconfirmed.

A closed lane with no records no longer counts as a restart. A checker leaves a replica that took more than 400 ms over a call.

## What it costs

A finding's figures can now grow, and its date can move earlier, as more measurements arrive. The soak used to require that no byte of a finding ever changes. It now requires that none goes, shrinks or gets a later date,
and its second verifier derives every exported version again. That verifier now also checks the budgets against the seals, which it used to take on two replicas' word.

Replicas can split over a close call, such as the epoch in which a link's gaps pass the budget. With three honest replicas running, two always agree. With only two, such a finding can be missed, but the coverage claim measures the same gaps from the watches.

## Taking the rest out of Raft

The plan went on to keep only decisions in Raft, as certificates. Two steps of it were built, each of which stands by itself.

### One store for what needs no order

Watches, probes, probe reports, complaints and notes were written to the ledger, and then saved again because a liar could erase them. Now they are only saved, through one call, in one file. The file of seen reveals and the folder of notes went the same way.

In 20 s of a small audit, counted with `strace`, one replica's syncs of the ledger and the evidence fell from about 430 to about 365. Ticks are most of what is left.

### Readers need no Raft

A liar can stop Raft for good, and [in two runs of five it did](lying-in-every-message.md). Published seals and draws are now saved like votes, and every answer to a reader comes from the saved evidence.
The checks by which a replica noticed an erasure and fell silent are gone, since it now has what was erased.

A replica still asks Raft for a barrier first, or a vote that one reader has just seen could be missing for the next. After 5 s without one, it answers if a majority of replicas is in the same state, and it has copied all that they have.
This step makes the code no smaller. Its gain is that the explorer now requires all evidence to be readable after every run with a liar.

### What a liar could leave behind

Nothing leaves the saved evidence, and a reader refuses a listing if one fact in it is bad. So one bad fact in the honest replicas' stores hid every concealment for good, even once the liar was gone.
The explorer's liar changes messages at random, and had found none of these. Each has a test in `internal/replica/poison_test.go` or `test/standing/rotation_test.go`.

| The liar | What followed | The cure |
|---|---|---|
| Measures an epoch far ahead, and the parties then replace its key | The measurement no longer verified | A reader passes over a fact that verifies only under earlier terms |
| Exhibits its own false seal of epoch 0 | Honest replicas dated it with a measurement that cannot verify | A replica verifies what it measures |
| Pads a watch to almost 64 MiB | The page that held it was too large to send | No fact may be larger than a page |
| Moves a true amendment to a higher key | Each replica thought that it lacked the others' amendments, and copied nothing | A reply counts only amendments that were verified |
| Archives a bundle that only it holds, and shows it once | Replicas could not list that epoch until they restarted | A replica shows its saved votes until it has its own copy |
| Has a new version of one measurement ready for every call | No page was ever empty, so no listing ended | A listing ends at the first page that is not full |
| Pads its own report in a true seal, signs that anew, and passes it on first | The saved seal was too large for anybody to fetch | A seal over 1 MiB is invalid |
| Archives a bundle that repeats a cosignature or an amendment | Honest replicas kept the padding, and put the cosignatures in their summaries | Neither list may be longer than it can honestly be |

An operator could also let its tap's calls through every other moment, so that one silence was the tap's and the inspection's by turns. Each part passed for a short gap, and the claim held. The parts are now joined before they are judged.

### What was not built

The aim was 3,000 fewer lines in the replica, its client and the office's evidence code. The three steps removed about 1,300 there, and added about 300 elsewhere.

| Step | Why not |
|---|---|
| Certificates for settling and archiving | Each adds a round of signing beside the ledger's keys. Nothing gets smaller until seals, draws, reveals and votes all leave those keys at once, and that is a rewrite of the rules behind P2 to P4, not a step |
| Votes and reveals out of Raft | The barrier is what keeps a verdict from seeming to go back. Without it a reader must write back what it read to a majority. Freezing an epoch also races with its last votes, so it needs a certificate first |
| Ledger time from signed ticks, with no coordinator | More code for as many syncs. Deadlines already need two replicas' own clocks |
| Dropping the files of failed epochs | They are the only evidence that one replica can serve alone |

Whoever goes on should begin with the freeze certificate, and move votes and reveals in the same change. That would take most of the ledger's writes with it.

Three weaknesses remain. A liar can make the ledger pass for an old copy, by erasing the last seal or by writing the unsigned key that says so. Readers are then told, and get only the files of failed epochs. The cure is for that key to hold a cosigned seal, which the saved evidence could refute.
Nothing limits how many measurements, watches or exhibits it saves, and it can have each honest replica sign one measurement for every false seal that it exhibits against itself. So a quota for each signer would stop
honest replicas too, and one that ten years of faults cannot reach is tens of millions. A cure must limit the measurements that no second replica has made, and the exhibits against one replica. And measurements pass no barrier, so for a moment one reader can see a shorter finding than another just did.
