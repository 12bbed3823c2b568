# Vaults said that all was well before they had looked for their shared text

**Found by** a review of the journal.

**How it showed.** With a pack gone from every vault, all were ready until one had read a recipe that named it, at 64 recipes a round. A running vault missed a deleted file only when its scrub came, up to 20 minutes later.

**Cause.** Readiness did not wait for that search.

**Fix.** A vault is not caught up until it has read its recipes, or a peer has. While readiness waits, it reads 16 at once. It also lists its folder every two seconds. Waiting for its own search in every case would have slowed each step of a rolling restart.

**Cost.** After every vault has restarted, readiness waits for the search. Service does not.

**Test.** `TestVaultsThatHaveAllLostAPackNeverSayThatAllIsWell`, `TestAFileThatIsRemovedIsMissedBeforeTheScrubComes`.
