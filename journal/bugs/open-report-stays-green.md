# An open report stayed green without a majority

**Found by** an independent test of the console in a browser.

**How it showed.** It kept its cards under a plain "As of". The technical page showed every checker as keeping up.

**Cause.** The report never refreshed, and any reading counted as news, even from too few replicas.

**Fix.** It follows the ledger like the other pages. Only a complete reading dates a page, and while that is old a checker's state is not known.

**Cost.** An open report takes up to a fifth of a core.

**Test.** `TestOpenPagesFollowTheLossAndReturnOfTheMajority`.
