# Replaced keys could stop the replicas for good

**Found by** an independent test of keys and access.

**How it showed.** The keys of three replicas, the office and a tap were replaced. A copy of the cluster, run with the old keys, gave a proof of inclusion for its own first epoch. Posted to `/api/v1/reminders` with no token, that made every replica declare its history lost.

**Cause.** A proof verifies under the keys of its own epoch, for ever. Replicas took any second root that verified for proof that their disks had gone back. Milestones and seals in reminders had the same fault.

**Fix.** A contradiction counts only if so many of its signers' keys are live that one of them is honest: two, with four replicas. A key counts as replaced only once the store has every seal before that amendment, so restored disks that are handed a later amendment can still be found out. See [dead keys](../dead-keys.md).

**Cost.** Suppose that the replicas went back unnoticed, sealed a rival history, and replaced two of a lost seal's three signers in it. That seal then no longer stops them.

**Test.** `TestOnlyLiveKeysCanShowThatTheReplicasWentBack`, in `test/amendments`.
