# Rival bundles were kept for ever

**Found by** an independent test of the replicas.

**How it showed.** Thirty seconds of slow syncs left nine bundles that no certificate names. Every start opened them, and one message listed them all.

**Cause.** Each proposer stores its bundle before the ballots, and only certified ones were ever freed.

**Fix.** A replica lists its permanent blobs, waits until every epoch that was then sealed is archived, and deletes those that no certificate names. It deletes none while any evidence is lost.

**Cost.** One read from a majority every few epochs.

**Test.** `TestABundleThatNoCertificateNamesIsDeletedOnceItsEpochMustBeArchived`.
