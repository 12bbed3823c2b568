# A vault on damaged files said that it was ready, and confirmed text was then lost

**Found by** an independent test of the vaults.

**How it showed.** The newest files of four vaults were zeroed, one vault at a time. Each was ready a second after its start, and `status` said that three more could be lost. Then 17 of 120 reveals were missed.

**Cause.** A vault trusted a saved index if its file had the same length. Only the scrub read the shards, oldest first and at 8 MiB/s, and readiness did not wait for it.

**Fix.** After a start, a vault has not caught up until it has read every file back, newest first, at up to 256 MiB/s. The scrub then goes fast enough to finish a pass in 20 minutes, so that it keeps up with the writes.

**Cost.** A restarted vault becomes ready later: at least four minutes for a ninth of 600 GB, which we have not measured. It stores and serves meanwhile. A vault with over 10 GB reads more in the background.

**Test.** `TestAVaultOnDamagedFilesIsReadyOnlyOnceItHasRebuiltThem`, in `test/retention`.
