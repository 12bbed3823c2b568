# A reading from too few replicas took an unconfirmed pardon

**Found by** an independent test of many sites.

**How it showed.** A closure that only one replica had, under a replaced key, explained every failure at the register, even after a restart.

**Cause.** Below a majority everything was kept, so as to hide no finding. But a statement in a case can lessen guilt.

**Fix.** Such a reading takes no statements, and moves no cursor.

**Cost.** Without a majority, new cases do not show.

**Test.** `TestTheStatementsOfCasesAreTakenOnlyBesideAQuorum`.
