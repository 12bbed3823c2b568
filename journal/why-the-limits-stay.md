# Why the limits stay

**The problem.** Bugs that we had given up on were moved to [the limits](../docs/limits.md), where no test shows them. That page should have only what no design can remove.

**The rule.** A limit stays if an honest run and a dishonest one leave the same evidence, if no copy of some data is left, or if removing it would break a promise. Whom to trust counts too: a design can move trust, but not end it. Cost alone is no reason.
These are arguments, and not proofs.

## What left the page

| Line | A design that removes it, not built | Now |
|---|---|---|
| A stranger can close a draining link | A tap can be told that it has no balancer | A known issue |
| A tap's parsers share a process with its key | Two processes | The same |
| A reader verifies every finding | Incidents listed by period | The same |
| A console can withhold a key's replacement | Clients want a recent statement of the replicas | The same |
| A replaced key opens reserves | Waiting orders are signed again | The same |
| An absent office stops the draws; a party can refuse a new key; one liar stops the service | | They were known issues too, and are now only that |
| Budgets with no window; what a proof shows; public names of models; unverified names; one language | | They are choices, and break no promise. The guides describe the first four |
| What was never tried | | With [the promises' checks](../docs/internals/promises.md#never-tried) |

## What stays

| Limit | Why |
|---|---|
| **Trust** | |
| Taps, and their seal | A thief [sends what the tap would](bugs/stolen-taps-key.md). Remote attestation would move the trust to a chip's maker |
| The firewall | Traffic on a secret wire reaches no node |
| Two checkers of three | P4 lets two decide. A replay needs the weights and the text |
| All replicas but one | P1 commits at a majority, and two majorities of four share only two |
| A silent site | [The dossier is the same](bugs/dossier-omits-a-departed-site-unremarked.md) as if it were switched off |
| The audit keeps up | [Text cannot be kept without limit](bugs/liar-fills-disks-and-withholds.md), and dropping samples is what a cheat wants |
| The draw keys | Whoever can both shape a seal and compute its draw can try seals. [More keys](two-draw-keys.md) only make that group larger |
| **Answers** | |
| Sampling; filler; follow-ups | Unsampled output is unseen, and [nothing tells filler from traffic](dilution.md#filler). Erased text cannot be opened, and dense samples of a quiet link would be all of it |
| A start chosen after the verdicts | Any share of cheating gives a clean run of any length, if one waits. A bound for all 8,640 starts of a month would be about four times as wide, which breaks the promised figure, and would widen without end. So [other periods say that they have no sure bound](bugs/chosen-start-shows-a-sure-bound.md) |
| Inference that serves training | The answers are true, and their use is elsewhere |
| Reveal-missed; verdicts put off | [A lost sample looks like a withheld one](reveal-fact.md), and nobody can make a party send |
| Samples that cannot be replayed | [Each other verdict is wrong](bugs/fatal-request-has-no-verdict.md) for some operator. [Of two checkers that differ](bugs/absent-checker-stops-a-model.md), either may be the liar |
| Why a mismatch; which weights a server has | [Only the answers can be seen](bugs/server-wrong-between-checks.md), and only some of them |
| False reasons for refusing | [A client can cause each](client-faults.md) |
| Interrupted answers | All their text is compared. Weights that give the same text show only in bits that no client gets, and any [short hash](stand-in.md) of those can collide |
| Skipped replays | A result that was handed over looks like one's own. Between two tags that differ, only a third can decide |
| A tap sees a change late | [News takes time](bugs/paused-tap-served-a-withdrawn-model.md), and a begun answer cannot change its weights |
| **Coverage** | |
| What probes imitate | [A front can serve only those whom it knows](probes-as-customers.md) |
| Cleartext, and unknown certificates | [Somebody on the path sends the same bytes](bugs/false-certificate-frames-the-operator.md) |
| Cut bypasses | [So does a tap that is killed](probes.md) |
| Quotas and drains | A tap that favoured probes would have to know them, and a front then could too. [A proxy can fetch a true refusal](bugs/refusals-judged-by-totals.md) for any probe. A closed port answers nobody |
| One checker's word | [It may be true](lone-bypass-report.md) |
| A few requests | [The office cannot see who sent them](bugs/few-requests-pass-for-customers.md) |
| A hindered tap; a feigned crash | [The fault leaves the same evidence](bugs/full-tap-exceeds-a-budget.md) |
| **Compute** | [A slow engine and a trainer leave the same record](quiet-budget.md) |
| **Privacy** | |
| Sizes and times | The claims are about bytes, work and time, so the office needs their sums. [Padding](padding.md) makes one answer's part coarser, but a quiet link's sum is that answer. [The engine's speed](bugs/office-subtracts-its-own-traffic.md) shows when one ends |
| Kept text; dense and large samples | What can be audited must be kept, and be read. Any exchange that is spared is a place to cheat |
| One key and `user` | Such users send the same requests as [one who repeats a prompt](bugs/public-first-turn-shares-a-cache.md) |
| The office's key | Notes outlive its disk, so its key alone must open them |
| What people carry | [No network sees it](bugs/replies-were-not-counted.md) |
| **Receipts** | |
| Headers, timing and errors | Honest proxies change the first two. [A front can as well drop the connection](bugs/old-answer-passed-for-a-new-one.md), and only the client can make its request fresh |
| A stolen key | A client cannot know of a replacement before the news reaches it |
| Missing receipts | [A lost record looks like one never made](bugs/complaint-convicts-on-a-kept-lane.md). A user can strip a receipt as easily as a front |
| **Business** | |
| The APIs; no calls out | What cannot be replayed, or passes no tap, can carry anything |
| Floods from many addresses or keys | They send what as many new customers would, so a tap [can only share out its room](bugs/one-client-takes-all-memory.md). A tap holds no list of keys. One would stop made-up keys, but not a flood of connections or of real accounts |
| A fatal request | [Nobody knows it before a server has died of it](bugs/client-keeps-an-engine-down.md) |
| **Faults** | |
| Rollbacks, lost records and witnesses | No node that runs has a copy, or a later [bookmark](bookmarks.md), so [it looks like a power cut](bugs/second-root-though-a-node-remembers.md). A slow witness looks like a dead one, which is no party and must not stop the service |
| Restored memory; an absent replica | [The others have the same states](bugs/replica-restored-with-its-memory.md) as after a crash. So they must [wait](kept-lanes.md), or risk records |
| A principal's lost key | [Whatever could replace it could take it over](two-signatures.md) |
| Lost disks | Every code has a last disk, and [a lone token's copies take more than the token](bugs/quiet-links-store-more-than-their-text.md). [Lost disks look like late ones](bugs/audited-loss-stopped-service-for-the-hold.md) |
| Cut-off taps and vaults | [They look like dead ones](waiting.md), and a client's connection ends with its tap |
| Clocks; findings of lateness | [Nothing is left that could know](bugs/clocks-go-back-during-an-outage.md), or [only one replica, which may lie](bugs/restarts-hide-delays.md) |
| No majority | A minority cannot know what it lacks |
