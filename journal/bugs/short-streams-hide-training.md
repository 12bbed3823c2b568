# Short slow streams hid training on imitated accelerators

**Found by** an independent test of the fixes to the claims.

**How it showed.** Beside a stream of 200 tokens every 0.4 s, training with 30% of the capacity gave no finding, and was only unconfirmed.

**Cause.** On imitated accelerators, open time lowered the grade with no declared share, because taps cap each request at what it could cost. But the operator chooses how many requests there are.

**Fix.** That exception is gone. On any accelerators, open time lowers the grade only within a declared `serving_percent`.
A tighter cap for each request would not do: an unstreamed request that its client abandons can cost anything up to its `max_tokens`, and leaves no trace of how much.

**Cost.** A rehearsal whose clients take it over budget is graded over budget, with no finding, unless it declares a share. Two tests of that case now declare one.

**Test.** `TestOpenRequestsLowerNoGradeOnImitatedAcceleratorsEither`, in `standing`.
