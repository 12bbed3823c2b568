# The upgrade from data format 3 dropped the vaults' proof of what was audited

**Found by** an independent test of upgrades.

**How it showed.** Replicas on backups reopened a closed epoch whose text was pruned, and the link stopped for good.

**Cause.** The migration kept only the number in the name of a tap's permit.

**Fix.** The permit goes into the vault's reminder, and replicas that have not settled that epoch stop. A first form asked only for its draw, and failed, since the office draws again before a vault is heard. A permit counts only beside a seal of an earlier release, and never for pruning. So a stolen tap key gains a way to stop the replicas only between an upgrade and the settling of the last old epoch.

**Cost.** A reminder has an optional last field.

**Test.** `TestAnUpgradedVaultStillProvesWhatWasAudited`.
