# A first accord could have times that no healthy node keeps to

**Found by** reading the journal's admitted limits.

**How it showed.** `accord assemble` took `overdue=10ms`, a slip for `10m` that an amendment would refuse.

**Cause.** Only amendments were checked.

**Fix.** `accord assemble` and `accord check` apply the same floors.

**Cost.** None.

**Test.** `TestPartiesDeployWithoutSharingSecrets`.
