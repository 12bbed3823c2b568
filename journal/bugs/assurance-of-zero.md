# The API gave a bound of zero when nothing had been checked

**Found by** an independent test of what inspectors are told.

**How it showed.** With every challenge pending, `assurance` said that at most 0 requests were bad.

**Cause.** It was the bound on an empty list of epochs.

**Fix.** The list is empty until some traffic has been checked.

**Cost.** None.

**Test.** `TestNoAssuranceIsGivenBeforeAnythingIsChecked`, in `internal/office/console`.
