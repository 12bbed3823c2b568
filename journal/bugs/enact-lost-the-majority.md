# `enact` took out a replica that the others needed, and then hid that it had

**Found by** independent tests of recorded histories and of the known issues, and the matrix of amendments.

**How it showed.** With one replica's disk hung, or its outgoing calls dropped, `enact` moved another. The ledger lost its majority. `enact` failed with "no replica can answer", although the amendment was in force.

**Cause.** It believed [the replicas' readiness](status-called-stuck-nodes-well.md), which can also rest on the very replica that is to go.

**Fix.** `enact` has each remaining replica try, then and there, to sync its disk and to copy from a majority that lacks that replica. If the submission fails, it asks the replicas one by one whether they have the amendment. Every error says whether it may have taken effect.

**Cost.** An amendment that takes a replica out waits for those tries, and a refusal takes about 20 seconds.

**Test.** `TestNoReplicaIsTakenOutUnlessTheOthersWorkWithoutIt`.
