# Promises that were weakened, and documents that disagreed

**The problem.** An independent reading compared the documents of f980cadb and c5d421db. It listed 42 promises that had been weakened or dropped, and 30 contradictions. W and X are its names for those of users and inspectors, and OW and OX for the operators'.

Each was read again beside the present documents, and the code or the fix's entry. Nothing was run for that. **The words of P1 to P5 have not changed.** Where the code still falls short of one, that is [a known issue](../docs/known-issues.md), and no exception to it.

*Back* means that the old promise holds, and is stated. *Stays* means that it does not, for the reason given. *Settled* means that the documents now agree.

| Item | What it was about | Answer |
|---|---|---|
| W1, X5 | A client can cause a reveal-missed | Stays. P3 wants an ending for a request that nobody can replay, and [the other two would be false](endings.md). Settled: it is no violation, as the console's guide now says too |
| W2, X8, OW18, OX12 | A reply passes no tap, against P8 | Back: P8 has no exception. [No node can sign a reply](bugs/replies-were-not-counted.md), so its bytes leave only with a person. The limits now say that |
| W3, W4, X10 | 95% for 0.1% of the traffic; half the samples by byte | Stays. It was only ever true of requests and bytes together, and [long prompts need samples too](draw-by-work.md). Settled: the README gives 88% for those |
| W5, OW3, OX4 | Two attestations, and not three | Stays, or [one absent checker stops a model](bugs/absent-checker-stops-a-model.md). Settled: all three load it, and two suffice |
| W6 | Lateness names no party | Stays, [since the blame could be false](timesheets.md#blame-and-one-outage) |
| W7, OW15 | `crash_budget`; restarts are counted by the hour | Stays. [A true crash and a feigned one look alike](bugs/full-tap-exceeds-a-budget.md). Three restarts an hour is the old rate, since epochs took an hour |
| W8 | A finding waits for its date | Stays, or [the date can move](bugs/finding-date-moves.md). Concealment is listed without it |
| W9 | Open requests excuse any training | Back beyond [`serving_percent`](bugs/open-requests-hide-training.md). Within it, [a slow engine leaves the same record](quiet-budget.md) |
| W10 | Tasks and prompts earn nothing | Stays. [They can come from a cache](late-nonce.md), so their credit hid training |
| W11, OW19 | Refused probes and drains count as tested | Back in part: [they are counted apart](bugs/excused-probes-counted-as-receipts.md), and a period needs a true receipt. They are still excused |
| W12, OW5, OW6 | Lanes and seals wait for absent nodes | Stays. [Not waiting lost records](kept-lanes.md), and [gave second roots](bugs/second-root-beside-cut-off-checkers.md) |
| W13, OW1, OW7 | Text is kept longer, on more disk; the office sees more sizes | Stays, as the price of [follow-ups](follow-ups.md) and samples by work. With no `hold`, text goes after its audit. The office still gets no text |
| W14 | Acknowledgements; notes outlive the office's disk | The second is back. [Cases](cases.md) replaced the first, which the API still takes. A note on later findings [passed for a reading of them](bugs/acknowledgement-covers-the-unseen.md) |
| W15 | A report warns that it has not read far enough | Back. It looks for violations in every epoch, and warns if it could not read one |
| W16 | Other APIs get 404; libraries are tested in every way | The first is back. The second stays, since the list has grown by some that are tested only in part |
| W17 | `max_tokens`; unaudited counts | The model's own limit replaced [one that cut answers](bugs/answers-cut-at-4096.md). No replay can know [what was cached](cached-tokens.md). Final counts are audited as before |
| W18, OW13 | The packages no longer parse requests and answers | Stays. [A receipt binds the bytes](raw-receipts.md), on every API. A lone error event is written anew, and is never an answer |
| W19 | Proofs go to a second file | Stays. [Rewriting the first lost lines](append-proofs.md) |
| W20 | A missing receipt may be only unproven | Stays. [Convicting there accused the honest](bugs/complaint-convicts-on-a-kept-lane.md) |
| W21 | Lazy votes on embeddings; a larger tap | Back [while a checker is absent](bugs/lazy-vote-beside-an-absent-checker.md), which also has what is left of embeddings. The tap's size stays, under a cap |
| W22 | Open bugs became limits | [Each was judged again](why-the-limits-stay.md) |
| W23 | Speeds and the tests' time | Those are measurements. The README says that the aim is missed, and links to the figures |
| OW2, OX13 | A request can go to a second server | Stays, so that answers survive one. [Suspects spare the last](bugs/one-client-crashes-both-servers.md). Settled: a gateway moves it once, and so does the tap |
| OW4 | The engines' soak | Stays. With the plugin, [only a short run has passed](bugs/vllm-soak-never-passed.md). llama.cpp is patched, for [private caches](bugs/cache-shows-anothers-prompt.md) among other things. [The 11%](engine-cost.md) was of the earlier build |
| OW8, OX10 | No request fails in a restart | That now includes the tap's own link, which takes a balancer. A stop is longer, since it waits for long answers. [Python's streams are no longer cut](bugs/busy-httpx-is-cut-by-a-drain.md) |
| OW9 | An amendment must be within 90 days | Back. The commands refuse a later one |
| OW10, OW17 | Offices can be added; vaults keep the spare openings | Changes of mechanism. Both parties must still sign, and [checkers keep openings too](bugs/cheat-deletes-a-lost-opening.md) |
| OW11, OX3 | Some terms reach back | Stays, and changes no verdict. Settled: the guide to amending points to the exceptions |
| OW12 | Bills come from comments | A complete answer's counts are its receipt's. [Those of a cut one](bugs/hanging-up-is-free.md) are new, and unsigned |
| OW14 | Flags and metrics are gone | Stays. Raft is gone, and the changelog has the steps for the flag |
| OW16, X4 | A verdict needs a certificate | Stays, since [that keeps P4](endings.md). Settled in package `evidence` |
| X1 | The exit status of `verify` | Settled. Its help names unfinished files. An empty epoch gives 0, and only a period can have too little traffic |
| X2 | A dossier with training unchecked | Settled: [both commands give 3](bugs/compliant-though-compute-is-unchecked.md) |
| X3, X7 | The packages' comments, on missing receipts and on who signs a proof | Settled, as the guides have it |
| X6 | A console cannot make a false receipt pass | Settled: it can, by hiding a key's replacement. That is now a known issue |
| X9 | Old disks and second roots | Settled. [Taps give records back](taking-records-back.md), and seals wait for whoever may remember. The README and the threat model point to what is left |
| X11 | Two probes with no receipt | Settled: over HTTPS |
| X12 | Closing a case is final | Settled: [the filed closure counts](filings.md) |
| X13 | Ten digits in a finding's name | Settled: the console's ids drop the zeros |
| X14 | Nobody works under old terms | Settled: [none older than its sender's](old-terms.md) |
| X15 | Whether 10% of training shows | Settled: mostly with no traffic, and not beside it |
| X16 | Replaying the batch's makeup, and comparing only hashes | Settled. The stand-in records its batches. [A real engine must not depend on them](batch-invariance.md). A checker must read a sample to replay it, and then compares hashes |
| X17 | A sentence that the reading itself had kept | No document of ours has it |
| OX1 | What `fsck` checks | Settled: any node's folder |
| OX2 | Whether clocks must be true | Settled: not for connecting, but for ordering several sites' epochs |
| OX5 | `--max-samples` | Settled: its help names the headroom |
| OX6 | When an old retention key can be dropped | Settled: twelve epochs after the hold |
| OX7 | A second genesis | Settled: it is a lost disk, so a majority of them stops the replicas |
| OX8 | Whether a moved node needs the amended accord | Settled: if it stays on its host, or can reach no replica |
| OX9 | Whether every accord carries over | Settled: those of the last release do. Older ones have their own steps |
| OX11 | Streams without replicas | Settled. They wait 30 s for a majority, but [a running one fences a silent tap](waiting.md) |
