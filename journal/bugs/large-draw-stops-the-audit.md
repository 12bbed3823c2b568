# A large draw could not be fetched, and made the epochs behind it late

**Found by** an independent test of scale.

**How it showed.** No node took the proofs of an epoch with 174,680 samples, so the audit and the links stopped for good. After a smaller one, whose openings were in time, the next epochs got `reveals-overdue`, and the links stopped.

**Cause.** The limit on a stream went by an ordinary epoch. And an epoch was due one window after its own draw, however large the draw before it.

**Fix.** No wait makes such an epoch now, but 0.2.0 may have left one, and follow-ups make large draws too. A reader that reaches the limit raises it by the seal's own count. While the vaults are in time with an earlier draw, those behind it do not fall due, and a long epoch holds back further draws for half of its own length.

We first moved their deadlines too. A silent vault then put off the later epoch's misses, which `deadline_order.txt` showed. We then moved them only with each opening. But on a slow line openings come in a few large batches, and the script still had 172 requests refused. Excusing only the time behind a larger draw left four findings in the backlog that followed it. The rule gives a vault that drips at most one more window, since it goes by the draws' own times. A large epoch's verdicts can still make those behind it overdue, which is a finding about the inspection, and stops nothing.

**Test.** `deadline_queued.txt`, in `internal/replica/rules`. The limit has only the test's own script, [as ported](../ports/stretched-epoch-is-never-audited.patch).
