# `genesis` was refused just when the replica said to run it

**Found by** an independent test of the operator's tools.

**How it showed.** Replicas of a new accord were started first. They said to run `genesis`, which said that the folder already held a ledger.

**Cause.** A start leaves an empty ledger, and neither message said so.

**Fix.** Both say to empty the folder first, and only for an accord that has never served. `genesis` still refuses, since such a folder looks like that of a replica which has lost its disk. The script that showed it must follow the new advice, as its control does.

**Cost.** None.

**Test.** `TestTheAdviceForANewAccordCanBeFollowed`.
