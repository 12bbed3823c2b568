# A source whose time lagged could leave old rounds open

**Found by** comparing the code with the model of the ballots. Nobody brought about two decisions.

**Cause.** A source closes at most three rounds beyond its own time, and did not say so. A starting replica took all its old rounds for closed.

**Fix.** The replica has each source's round already. It now treats one that is too far behind as failing, and tries again. While ledger time stands still a source may be unable to catch up, so then it does so only for 10 s.

**Cost.** A start can take that much longer.

**Test.** `TestAReplicaDoesNotCatchUpFromASourceWhoseTimeLags`.
