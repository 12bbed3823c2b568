# A lying replica could hide a second genesis that only vaults remembered

**Found by** a review of what the documents called limits.

**How it showed.** Before the first seal, every node but the vaults lost its disk, and `genesis` was run again. One replica signed the same origin in both histories. The other three served on, without the first records.

**Cause.** A tap passes a vault's reminder to the replicas only if two signers have changed their origins. One would not do: the operator chooses the reminder, so with one replica's key it could send out bytes of its own.
But each reminder had the milestones of exactly a majority, the first to answer. Two majorities of four may share only two signers, and if one of those is the liar, only one has changed.

**Fix.** Until the first seal, a reminder takes in every replica's milestone. After it the roots tell two histories apart, so reminders stay as short as they were.

| Other option | Why not |
|---|---|
| Pass on a reminder in which one signer has changed | It opens that channel, of about 600 bytes a time |
| The tap tells that signer, in one bit | A lying tap could stop every replica for good |
| Only the tap keeps every milestone | It fails if a replica that the vault knows of misses the second founding |

Two honest replicas must still have taken part in both foundings. That needs no more than one liar, and even bears one absent replica beside it.

**Test.** `TestALiarCannotHideASecondGenesisFromAVault` failed in three of its four cases. In two, every replica served on.
`TestASecondGenesisOnEveryReplicaHidesNoLossInTheFirstEpoch` now asks that all four stop when only a vault remembers, where it asked for three.
