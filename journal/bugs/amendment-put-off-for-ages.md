# A mistyped epoch could hold up all later amendments

**Found by** a reading of the code, in an independent test of the operator's tools.

**How it showed.** In a test, `propose` and `enact` took any later epoch, up to 2^63. No amendment could then apply before it, even to replace a stolen key.

**Cause.** Amendments apply in order and cannot be taken back, and only the earliest epoch was checked.

**Fix.** Both commands refuse an epoch that is over 90 days away. They already say when a nearer one begins.

**Cost.** A change cannot be enacted further ahead than that.

**Test.** `TestAnAmendmentCannotBePutOffForAges`, in `internal/cli`.
