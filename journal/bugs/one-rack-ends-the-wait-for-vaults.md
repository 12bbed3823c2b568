# After a cold start, one rack's word was enough for a seal

**Found by** reading the rule.

**How it showed.** Eighteen vaults stood in three racks. The replicas sealed once any five had been heard. Those could all be in one rack, which had been cut off, or had gone back to old disks with the replicas. An epoch could then get a second root.

**Cause.** Five vaults can confirm a write, but only if at most three share a rack. The rule had the number without the condition.

**Fix.** At most three count in each rack. A majority of all the vaults still does.

**Test.** `TestTheVaultsOfOneRackDoNotEndASealsWait`.
