# One lying replica with a tap's replaced key convicted the operator

**Found by** an independent test of gaps and liars.

**How it showed.** After the amendment had taken effect, the liar signed a release with the old key, beyond the end of a lane. The others copied its exhibit, and the standing became `not-compliant` for good.

**Cause.** A statement that belongs to no epoch verifies under any key that its signer ever had. That is so for releases, heads, lane claims, probes, measurements, watches, attestations and notes. Only the call for complaints refused a retired key.

**Fix.** Such statements must stay valid, and nothing in one shows its age. But a genuine one reached every replica while its key was in force. So replicas and readers take one only from two replicas (`evidence.Vouching`). A head under a retired key counts only in a lane that this key claimed, and makes no new fork.
A replica that has lost its disk still takes them from one, and so does one that has yet to hear of the epoch from which the key is retired. Either is a second fault. A client that checks a receipt offline cannot date it, and still accepts any key that the tap has had. [One that has just sent the request does not](replaced-key-passes-for-new-answers.md).

**Cost.** One more signature check for each such statement of a node whose key was replaced.

**Test.** `TestALyingReplicaCanAddNothingWithReplacedKeys` in `test/amendments`, and `TestRecordsUnderAReplacedKeyAreNotCopiedFromAnotherReplica` in `internal/replica/lanes`.
