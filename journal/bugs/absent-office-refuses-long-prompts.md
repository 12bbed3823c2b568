# An absent office made every link refuse long prompts

**Found by** an independent test under stress.

**How it showed.** 28 epochs after the office was killed, every link answered 429 to prompts of 300 KB. No disk was over 14% full.

**Cause.** A replica divided its room among the samples of all unsettled epochs, though undrawn ones take none. And a tap renewed its ration only when an epoch was settled.

**Fix.** Only the three epochs that can be opened at once count. A tap's charges halve for each epoch that is archived, or that joins the wait for a draw.

**An independent test of that fix** let the office return after 21 epochs of long prompts. Draws waited only for reveals, so openings came faster than the checkers replayed them. They filled the replicas, and every client got 503 for 17 to 22 s. Now a replica takes no further draw while openings hold a third of its room for them.

**Cost.** A replica that is so crowded also deletes openings that lack only their third vote, as a full one does.

**Test.** `TestLongPromptsAreServedWhileNoOfficeDraws` and `TestABacklogsOpeningsDoNotFillTheReplicas`.
