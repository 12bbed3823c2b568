# `status` called nodes well that could do no work

**Found by** independent tests of recorded histories and of the operator's tools.

**How it showed.** It said that all nodes were well with a replica's disk hung, with a replica that could not dial, and with an office that was frozen or had a full disk. It had no line for stalled archiving.

**Cause.** A replica was ready unless it knew of an error, and none of those faults gives one. The office was only sent a connection, which the kernel accepts.

**Fix.** A replica is ready only if, within six seconds, it has copied facts from a majority and synced a later ledger time. `status` asks the console's new `/readyz`, and calls the office not checked if a proxy answers instead. The office stays unready between its attempts, and while a write hangs. Replicas say if an epoch has waited a minute for its bundle.

**Cost.** Replicas that have no majority are now unready. Anybody who can reach the console can learn whether the office is ready, though not why.

**Test.** `TestStatusCallsNoNodeWellThatCannotDoItsWork` and `TestStatusSaysThatArchivingHasStalled`.
