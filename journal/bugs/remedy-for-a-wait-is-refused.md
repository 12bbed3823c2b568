# The remedy for a wait was refused, or did not help

**Found by** independent tests of recovery and of the operator's tools, and reading the code.

**How it showed.** `accord enact` refused a new key for a dead replica, and told the operator to mend the three sound ones. The replicas waited for ever for one whose key was withdrawn. An amendment could not pass a seal that was half decided. With a replica and three inspectors away, `/readyz` named nobody.

**Cause.** The check counted only ready replicas, and those that wait are not ready. The rest had no rule.

**Fix.** A replica that only waits counts as sound. A withdrawn key is not awaited. [The amendment frees its slot](../no-service-in-a-wait.md#the-remedy), and every wait names its nodes. `enact` also refuses new keys for every office and checker at once, unless forced, since one must hold the pledges.

**Test.** `TestANewKeyForAnAwaitedNodeGetsPastASealThatWasHalfDecided`, `TestAColdStartDoesNotWaitForAReplicaWhoseKeyIsWithdrawn`, `TestWhileAReplicaIsAbsentASealWaitsForTwoOfTheOfficeAndTheCheckers` and `TestEveryKindOfKeyIsReplaced`.
