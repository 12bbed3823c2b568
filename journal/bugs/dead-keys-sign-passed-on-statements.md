# Dead keys could still withdraw a tap, reply and give opinions

**Found by** an independent test of keys and access.

**How it showed.** A replaced key of the operator's withdrew a tap's key, until its amendment's epoch. Later, eight refused replies under it took all of a case's places. A withdrawn checker's opinion was shown, and kept out the true one.

**Cause.** These statements reach the replicas under somebody else's key, so no check of the caller saw them. The office also filed a reply before the replicas had judged its key, and never took that filing back.

**Fix.** Replicas take a new one only under a live key, and from another replica only if two have it. The office checks first, and withdraws the filing of a reply that the replicas refuse. An opinion under a key that has since been replaced does not stop its checker from giving another.

**Test.** `TestNoStatementIsTakenUnderADeadKey`, in `test/amendments`; `TestAReplyThatIsSentAgainOrRefusedUsesUpNothing` and `TestWhatAStolenKeySaidDoesNotSilenceItsChecker`, in `internal/office/cases`.
