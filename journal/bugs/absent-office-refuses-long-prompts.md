# An absent office made every link refuse long prompts

**Found by** an independent test under stress.

**How it showed.** 28 epochs after the office was killed, every link answered 429 to prompts of 300 KB. No disk was over 14% full.

**Cause.** A replica divided its room among the samples of all unsettled epochs, though undrawn ones take none. And a tap renewed its ration only when an epoch was settled.

**Fix.** Only the three epochs that can be opened at once count. A tap's charges halve for each epoch that is archived, or that joins the wait for a draw.

**Cost.** When the office returns, the backlog's openings may not all fit. The replicas then take them an epoch at a time.

**Test.** `TestLongPromptsAreServedWhileNoOfficeDraws`.
