# Short slow streams hide training on imitated accelerators (open)

**Found by** an independent test of the fixes to the claims.

**How it showed.** Beside a stream of 200 tokens every 0.4 s, training with 30% of the capacity gave no finding, and was only unconfirmed. One stream a second was not enough.

**Cause.** Each small request may excuse about 0.43 seconds of an accelerator, and the grade leaves that time out.

**Fix.** None has been tried.

**Test.** None yet.
