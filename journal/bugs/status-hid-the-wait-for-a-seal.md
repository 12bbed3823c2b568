# `status` called the ledger well while no epoch could be sealed

**Found by** an independent test of the upgrade.

**How it showed.** After every node had restarted, one checker or vault was late. Nothing was sealed, but `status` said that verdicts go on. It named the wait only once the links had stopped.

**Cause.** It asked only a replica that was not ready whom it awaited. One that awaits a node for its next seal is ready.

**Fix.** It asks every replica. If no majority is free to seal within three seconds, the ledger is `behind`, and its line names the nodes.

**Cost.** One more question to each replica, and those seconds while they wait. The operator's keys cannot ask.

**Test.** `TestStatusSaysThatNothingIsSealedThoughTheLinksStillServe`.
