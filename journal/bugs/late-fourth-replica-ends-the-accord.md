# A restore ended the accord if the one current replica started late

**Found by** a review of the rule that lets [three replicas serve without the fourth](../bookmarks.md#three-without-the-fourth). No release had it.

**How it showed.** Every node but one replica was restored to before a seal, and that replica started more than five seconds after the others. They had begun to serve, and stopped for good when it showed them the seal. Before that rule they had waited, and lost nothing.

**Cause.** We feared that the three had added records to a lane which the seal had closed, and took every forgotten seal for that case. A late checker that remembered the seal stopped them too, though the fourth replica could have brought it.

| Option | Outcome |
|---|---|
| Wait for the fourth, as before | Loses nothing. But after a power cut one dead replica keeps every link down, and the two states look the same |
| Serve only if, by the clock, no seal can have been made since the disks were last written | Not built. Most power cuts are longer than an epoch |
| Give the lanes of the wait numbers that no lost time can have used | [Built later](../dated-lanes.md). It loses nothing. But seals, gaps, pruning and the count of restarts all rest on a tap's lanes being numbered without holes |
| **Take the seals, as a replica does that has lagged** | Chosen. The three have decided nothing, so no certificate has a rival |

**Fix.** They take the seals. While a replica is awaited, a node that remembers more is only not heard. What the three served goes into the next epoch.
The wait now ends only once they have the fourth's records too. With its facts alone, a late checker's bookmark sometimes gave a false `records-lost`.

**Two more faults of the same wait.** An independent test left the vaults on their own disks. Their reminders showed the three that their disks were old, and they served all the same, and lost 356 answers. A replica that knows that now takes no record and no claim to a lane until the fourth is back, and it lets the vaults speak first.
The explorer then showed a reader being told that a verdict was pending, which it had seen as a match. So while a slot waits, replicas list no epochs and give no bundles. A reader falls back on what each has saved, and gives the standing as unconfirmed, with that reason, or else the violation.

**What was left,** until [dated lanes](../dated-lanes.md). All this needs that no running node remembers more, not even a vault. If the tap had restarted in the lost time, its restored disk uses that lane's number again. A tap that was cut off all along may likewise add to a lane that a forgotten seal closed. One lane then has two histories, and only the sealed one can stay: a replica that has the other drops it.
The answers of the wait are lost, with the finding `records-lost` and no accusation. The first option loses no answer there, since it serves none.

**A wrong guess.** We expected the rules for forks to settle such a lane. They choose between histories only at a seal that closes it, and no majority could endorse that seal, since three of four lacked the records of the one before.

**Test.** `TestThreeRestoredReplicasTakeBackTheSealsOfALateFourth` failed in eight of its ten cases without it. It replaces a test that required the stop, and keeps that test's check that no epoch gets a second root.
`TestThreeReplicasThatAVaultShowsToBeOldServeNothingUntilTheFourthReturns` failed without the later fix.
Listing no epochs at first made `status` call the ledger down, which `TestStatusDoesNotCallTheLedgerDownWhileThreeReplicasWait` now guards.
