# In a backlog, the evidence of every epoch took two seconds

**How it showed.** After the office had been away, the soak's `tapseal epochs` gave no answer for five minutes. The soak said that epoch 11 was not closed, while the replicas had archived up to 78.

**Cause.** Before it gave any evidence, a replica waited up to two seconds until no epoch had a verdict due. In a backlog some verdict always is. A reader asks once for each epoch, archived or not.

**Fix.** It waits only for the verdicts that were due when it was asked, and only in the epochs asked about.

**Tests.** `TestEvidenceDoesNotWaitForTheVerdictsOfOtherEpochs`, in `internal/replica`.
