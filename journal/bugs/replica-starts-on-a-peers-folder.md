# A replica started on a copy of another's folder

**Found by** an independent search for losses.

**How it showed.** Three disks were lost, and the folder that was left was copied to them. It lacked the last seconds. The four served at once, 20 confirmed answers were `missing`, and a complaint convicted the operator.

**Cause.** A folder named its accord, but not its replica.

**Fix.** The facts name their replica, and any other refuses the folder. A folder of format 1 gets its name at its next start.

**Cost.** None.

**Test.** `TestAnotherReplicasFolderIsRefused`, in `internal/replica`.
