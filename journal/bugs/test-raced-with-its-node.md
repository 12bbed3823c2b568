# A test changed a node's key while the node was reading it

**Found by** the race detector, in one run of the gate on a busy machine.

**How it showed.** `TestAVaultThatLacksAKeyInUseIsNeverReady` failed with a data race, now and then. No program was affected.

**Cause.** The test gave a vault another retention key from within its role. By then the node had begun to follow amendments, which reads its keys. A test of moved taps set two limits in the same way.

**Fix.** `Cluster.Adjust`, in `test/bubble`, makes such changes before anything runs. Both tests use it, and assert what they did before.

**Cost.** None.

**Test.** That test and `TestAMovedTapLeavesAtOnceHoweverLongItWouldDrain`, with `-race`.
