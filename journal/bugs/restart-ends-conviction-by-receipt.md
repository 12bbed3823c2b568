# After one restart of everything, no forged receipt convicts again (open)

**Found by** an independent test of the fix for [lanes whose numbers are used again](lane-number-used-again.md), which caused it.

**How it showed.** Every node stopped cleanly and started on its own disk, as the upgrade to version 3 of the protocol requires. A tap later restarted alone. A forged receipt for its new lane, which had another record at that index, gave `receipt-unproven`, and the standing was unconfirmed. Before that fix it gave concealment.

**Cause.** `followsColdEnd` doubts every later lane of the tap, with no bound in lanes, time or keys. It does so even if the tap, the office and every checker remembered, and found nothing missing.

**Fix.** None yet. A key that came into force after the cold start could end the doubt, or an amendment that says so.

**Cost.** It lasts for the rest of the accord. The forgery still gives a finding, and probes still convict, but only over HTTPS.

**Test.** `TestAForgedReceiptConvictsLongAfterACleanRestartOfEverything`, in `test/replicas`, which is expected to fail.
