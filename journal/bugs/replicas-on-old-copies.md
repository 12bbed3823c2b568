# Replicas on old copies lost confirmed answers and published second roots

Partly replaced: [a tap's word no longer stops the replicas](taps-word-ends-the-accord.md). For copies from within the open epoch, this bug's script therefore [does not hold](../old-bugs-scripts.md#what-does-not-hold): it gets a finding, and not a stop.

**Found by** an independent test of the known limits.

**How it showed.** All replicas were put back to copies of their disks. With the office down or wiped, five epochs got a second root, and 100 receipts read `missing`. With the office running and copies from the open epoch, 20 did, and a complaint convicted the operator.

**Cause.** Only the office remembered anything, it knew only seals, and the replicas answered and served before they had heard it.

**Fix.** Old copies matter only after a *cold start*, in which too few replicas kept running for one of them to be in every majority. After one, a replica counts in no majority until it has been reminded, and no restart ends that wait. The office and the checkers remind it of the last seal. Each tap reminds it of how far its lane was committed, and opens no lane before a majority has agreed. Checkers and taps keep that on their disks. If something is missing, the replicas stop for good.

They wait two seconds for everybody, then for as long as it takes for two of the office and the checkers, and up to ten seconds for one tap. A tap's word counts only until it has written again, so that its key cannot end the accord at will. Vaults are not asked, since the operator must not be able to.

If all those disks go back too, every node is in a state that it really was in before, and gets the messages that it would have got after a power cut then. No software can tell the two apart. So a receipt beyond the end of a lane that has not grown since a cold start is `receipt-unproven`, and no concealment. [So is one from a later lane](lane-number-used-again.md).

**Cost.** Replicas that start together are ready about half a second later, or two if a node is down, and not at all while three of the office and the checkers are down. A tap writes 48 bytes up to twenty times a second, off the request's path. A tap that concealed an answer at the very end of a lane that a cold start ended leaves coverage unconfirmed, and not violated. The protocol has new fields.

**Test.** `TestAnyNodeThatRemembersStopsReplicasOnOldCopies`, `TestReplicasThatStartLongBeforeTheOthersWaitForThem` and `TestARecordThatNobodyRemembersIsNoConcealment`, in `test/replicas`.
