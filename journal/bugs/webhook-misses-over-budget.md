# The webhook did not post a change from amber to purple

**Found by** an independent test of an inspector's work.

**How it showed.** Its last standing was `unconfirmed`, while the console said `over-budget`.

**Cause.** The line that it compares lacked the grade.

**Fix.** It has it.

**Cost.** None.

**Test.** `TestTheWebhookPostsAChangeFromUnconfirmedToOverBudget`.
