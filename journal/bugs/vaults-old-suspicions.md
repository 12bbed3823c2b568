# Suspicions about the vaults that did not show, or are the price of their code

**Found by** reading the journal's own limits.

**How it showed.** Each was tried again:

- **A client starves a gateway or the vaults, and the operator is blamed.** We offered 20,000 requests a second to 24 nodes on four cores, with a deadline of 3 s. No tap dropped a gateway, no reveal was missed, and no finding named the operator. That is one run. A gateway that is starved for three whole seconds still looks like one that hangs.
- **Slow vaults miss a reveal.** They no longer can, since [a miss waits for a vault to give up](deadline-runs-without-vaults.md).
- **`TestEveryRecordMatchesThroughFaults` once kept too many bytes.** It passed twenty runs of twenty.
- **A file with no index that never reads again is never pruned.** It is pruned once all that it could hold is audited.
- **A vault or a replica cannot start on a full disk.** We stopped or killed all of either kind under load, filled their disks to the last block, and started them, on ext4 and on tmpfs. None exited, requests were refused, and every sample matched. They resumed by themselves once there was room.
- **Tests were kept from the default number of gateways.** The quiet cluster's test of space and the test of a faulty checker pass with it. The first now runs both ways.

**Cause.** Three limits remain, and no software could lift them at this size. Of nine shards, six rebuild a block. The three spare ones must pay both for vaults that are late and for disks that are lost before repair.
A write is confirmed on seven. So three stalled vaults stall the links, and for a second or so a write bears only one lost disk. Any other number would improve one and worsen the other.
And with four vaults or fewer, one that starts is ready only once all others answer, since any of them may have the last copy of something.

**Fix.** None is needed for the first six. The limits state the rest.

**Cost.** None.

**Test.** `TestAFileWithNoIndexThatNeverReadsAgainIsPrunedToo`, `TestVaultsThatCannotDeliverLoseTheirServiceAndNoVerdict` and `TestTheMarginThatStatusGivesCoversTheNewestWrites`.
