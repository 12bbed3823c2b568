# A gateway or a vault that restarted could work with a retired key for a second

**Found by** `TestNoServerWorksForADeadKey`, which failed about once in ten runs for a retired gateway.

**How it showed.** A tap was started on an empty disk, and then a vault restarted. The vault answered a gateway that had been retired two epochs before.

**Cause.** A node admits no retired key until a tap has proved how far the audit has got. The new tap knew the status, but had no milestones yet, so after a second it gave an empty proof. That proves epoch 0, at which no retirement is over, and the vault took it.

**Fix.** A node passes over a first proof that would admit a key which is dead by the tap's own status, and asks again with the next status.

**Cost.** Meanwhile it admits no node that is still retiring either. A tap that lies gains nothing, since it could already withhold the proof. One that lies in both its status and its proof can still show an old epoch, until the node asks another tap.

**Test.** `TestAProofThatLagsBringsNoRetiredKeyBack`, in `test/replicas`.
