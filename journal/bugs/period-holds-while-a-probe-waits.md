# A past period held while its probes were still waiting

**Found by** a reading of the fixes to probes.

**How it showed.** A server took the place of a tap for three seconds, and kept every request waiting. That period held. Later the answers came, with no receipts.

**Cause.** A report had only the probes that had ended, and a probe can wait for ten minutes.

**Fix.** A report gives the age of its checker's oldest unfinished probe. A past period is unconfirmed while that reaches back into it. A checker that stops or is cut off reports no greater age, so it holds no period up for long. An answer that breaks off after a seal now counts in the epoch in which it began.

**Cost.** A third form of the probe report, and so version 3 of the protocol. With a slow model, a period holds some seconds after its end, and not at once.

**Test.** `TestAPastPeriodDoesNotHoldWhileOneOfItsProbesIsWaiting`, in `test/coverage`.
