# An amendment to faster probes left an honest operator unconfirmed

**Found by** an independent test of [the fix for held probes](probes-held-until-a-gap.md).

**How it showed.** In one run of two, a wait from before the amendment was judged by the new limit.

**Cause.** Stricter terms began the link's wait again, and not each form's.

**Fix.** They begin both again.

**Cost.** None.

**Test.** `TestAWaitForOneFormIsNotJudgedByLaterAndStricterTerms`, in `internal/checker`.
