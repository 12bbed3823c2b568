# What does a claim say under terms that cannot support it?

**The problem.** The commands refuse new terms with no volume, or with no share for engines, and give new profiles the latest rules. But accords that were signed earlier kept passing, with a warning at most.

| Option | Judgement |
|---|---|
| Leave every epoch under such terms unconfirmed | It changes standings that have been reported |
| Refuse to raise the level until the terms are mended | Measuring a share, or declaring each model again, would hold up the level's other fixes |
| Give old profiles the new rules | Their past answers would no longer replay |
| **Unconfirmed from level 2, with the amendment named** | Chosen. A failed sample still violates the claim |

**A trial needs no volume.** `tapseal up --samples` is a fixed number for each epoch, under any load. To keep filler from thinning its draw tenfold, a default volume would have to sample about one request in 25: 600 a second at the load of the benchmarks. So terms with only stand-ins, or only links on loopback, keep the warning. No customer can get a real model's answer under them.

**With no `engine_percent`,** the record of an honest site under seeded load [is that of a trainer](rule-sets.md#open-requests). Level 1 grades both `over-budget`, and level 2 leaves both unconfirmed. Training beyond what open requests explain is still a finding, and a site within its budget still passes.

**What no term can mend.** An operator's own requests are just like a customer's, so a few dozen [still make an idle link pass](bugs/few-requests-pass-for-customers.md).
