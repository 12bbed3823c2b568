# A second genesis stopped the original disks for good

**Found by** an independent test of the administration.

**How it showed.** Every replica got a second genesis, beside a checker that had lost its disk. Back on their original disks, the replicas stopped on that checker's reminder.

**Cause.** A genesis waited for nobody. It signed milestones at once, and the empty checker remembered the wrong founders.

**Fix.** A genesis counts in no majority until three of the four inspecting parties have reminded it. Any of them that remembers another stops it before it has signed anything. Counting votes for founders was not chosen, since the one node that remembers may be the one that is right.

**Cost.** A new accord serves only once three of the office and the checkers run, as its audit needs anyway.

**Test.** `TestANodeThatStartsEmptyBesideASecondGenesisDoesNotStopTheOriginalDisks`.
