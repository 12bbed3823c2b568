# While a retired vault stays, a link that restarts often waits for the epoch's end

**Found by** an independent check of recorded histories.

**How it showed.** After a vault's retirement, six taps restarted until 384 lanes were open. They got no more until the epoch ended.

**Cause.** Only a seal closes lanes. A vault's stay is counted in epochs, so no seal may come early during it, or the vault could leave with shards that a draw needs.

**Fix.** None yet. Counting the stay in the shortest possible epochs would keep a vault for weeks. Allowing every other seal to come early would only halve the wait. Every node would have to learn how long the sealed epochs really lasted, as it now learns how many there are, and that was not built.

**Cost.** None.

**Test.** `TestALinkThatFlapsGetsALaneWhileARetiredVaultStays`, in `internal/replica/rules`, is expected to fail.
