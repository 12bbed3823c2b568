# An alias that added servers interrupted a model whose checks are slow

**Found by** a reading of the gateway, and then a test on the fake clock.

**How it showed.** Twenty seconds after the amendment, the model had no server in service, although none had failed. That lasted until the known answers had been checked again.

**Cause.** A profile that gains servers gets a new pool. The gateway waited at most 20 s for that pool's first checks, and then stopped the old one.

**Fix.** The old pool serves until the new one has a server in service, or has checked them all.

**Cost.** None.

**Test.** `TestAnAliasThatAddsAServerInterruptsNoService`, in `internal/engine`.
