# Facts in place of findings

## The problem

The ledger is a store to which a lying replica can write anything. It was asked to be the evidence, the clock and the list of findings, so each of those got a second copy to defend it.
For findings that was [a protocol of suggestions, drafts and second signatures](two-signatures.md), with rules for fair drafts and for agreeing on one version. It still failed in two ways.

- **The soak failed under `erasing-replica`,** because a finding that had just been listed could be replaced by another version. A liar that drafted first also chose the length of a true finding.
- **P9's clause about blame was not met.** A liar that led Raft could hold up a tap's claim to a lane, get the tap to claim lanes that it never used, keep a draw from the taps, or feed a checker slowly. Each was reported against the victim.

No promise needs replicas to agree on a finding. Only roots and verdicts must never change.

## The options

The figures for the two that lost are from a reviewer's trials, on two cores of a busy machine.

| Option | Result |
|---|---|
| Keep the ledger, and add a defence for each attack | Five rounds had each found more |
| Run the rules on CometBFT (v0.40.1, embedded in four processes) | It commits in 225 ms at the median, and took 400,000 facts in 80 s. But three replicas stop when one is down, and six when two are. A disk that was full for 3 s killed consensus until a restart, three times of three. A wiped disk did not catch up past pruned blocks. It adds 22 to 86 modules and a second transport. And a liar can still stop the service through the lanes, and still [moves any measurement within the honest range](what-a-liar-can-move.md) |
| No consensus: each replica signs what it sees first, and a majority decides | An exhaustive search of one settlement found it stuck for good with no liar at all: one replica is dead, and two others have signed different outcomes. With three replicas and one wiped disk it gave two certificates |
| **Signed facts in a set that only grows, with Raft only to order decisions** | Chosen. Erasing, overwriting and writing first are not operations on such a set |

## What was built

Each replica signs only what it measured, and saves it outside the ledger. `audit.Findings` is a pure function of those facts and of the epochs' own evidence. [The specification](../docs/findings.md#how-a-reader-derives-them) has the rules.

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
