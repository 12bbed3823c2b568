# A successor blames answers for every violation that it carries

**Found by.** An independent test of the views.

**How it showed.** Only idle work had failed, and the answers claim held. The replicas' disks were lost. Under the successor, the console said "Some answers failed the check", and the answers claim was `violated`.

**Cause.** Both parties sign one count of violations, with no claims. It has to violate some claim, or the standing could pass.

**Fix, in part.** The words now say that it is not recorded which check failed, and the JSON has `only_earlier_violations`. The claim's state is still `violated`. To mend that, the signed loss needs a count for each claim, which is a new format. That was not tried.

**Tests.** `TestCarriedViolationsAreNotCalledFailedAnswers`, and `TestCarriedViolationsLeaveTheAnswersClaimAlone`, which is expected to fail. Both are in `internal/office/console`.
