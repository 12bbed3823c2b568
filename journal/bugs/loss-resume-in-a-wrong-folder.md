# `loss resume` with a wrong `--data` claimed success, and could not be run again

**Found by** an independent test of the operator's tools.

**How it showed.** Without `--data`, the command switched the accord, wrote the replicas' first states in the wrong place, and moved nothing. The nodes then refused their folders, and the right command was refused too.

**Cause.** Locking a node's folder makes it, so a wrong path looked like stopped nodes with empty disks.

**Fix.** On a host with a node's key, the command changes nothing unless the folder of data folders exists. A wrong path that does exist still passes, since a host whose disk is lost looks the same.

**Cost.** On a new disk, that folder must be made first.

**Test.** `TestASuccessorReplacesReplicasThatHaveLostTheirKeys`, in `test/replicas`.
