# `explain` ended with an empty line for a match that a vault still had

**Cause.** It said "It matched" only once the vaults had dropped the exchange.

**Fix.** It says so in both cases.

**Test.** `TestAMatchThatAVaultStillKeepsIsCalledAMatch`.
