# One cut link between two replicas made a tap refuse 40% of its requests

**Found by** an independent test of the replicas.

**How it showed.** With epochs of two seconds, the link between Raft's leader and the replica that the tap asks first was cut. The tap kept saying that it could not relay the audit.

**Cause.** For each epoch the tap began with that replica again, which waited five seconds for a leader.

**Fix.** A tap begins with the replica that last took its openings. A replica that has had no leader for longer than an election fails a proposal at once.

**Cost.** None.

**Test.** `TestOneCutLinkBetweenReplicasFailsNoRequest`, in `test/replicas`.

Since [ballots](../ballots.md) there is no leader for this bug's script to find. It cuts the tap's first replica off from each of the others in turn. Each cut has the same load, minute and limit on refusals.
