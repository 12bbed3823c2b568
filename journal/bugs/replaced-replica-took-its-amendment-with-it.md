# A replica that was replaced stopped before the others had the amendment

**Found by** the soak.

**How it showed.** With another replica down, `enact --force` failed, no replica could answer, and the stopped one refused its old key.

**Cause.** It had gathered the amendment's certificate itself, and exited 35 ms after adopting it. The other two had no majority with which to decide it again, and did not know its new key.

**Fix.** A replica that an amendment supersedes serves its facts for one more second. It signs nothing meanwhile.

**Cost.** It exits a second later.

**Test.** `TestAReplacedReplicaPassesItsAmendmentOnBeforeItStops`.
