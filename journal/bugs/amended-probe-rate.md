# An amendment of `probe` made an earlier period compliant

**Found by** an independent test of what inspectors are told.

**How it showed.** A period was unconfirmed for too few probes. The parties lengthened `probe`, from an epoch far ahead, and the period became compliant.

**Cause.** The expected number of probes came from the slowest rate of any terms, past or future.

**Fix.** It is added up over the period, each stretch by the terms that were in force.

**Cost.** None.

**Test.** `TestALaterAmendmentDoesNotExcuseTooFewProbes`, in `standing`.
