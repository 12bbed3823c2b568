# Training in the first epoch gave no finding

**Found by** a reading of the limits.

**How it showed.** With epochs of an hour, the operator trained for half of the first. Compute held for the whole life.

**Cause.** Epoch 1 had no account, because the parties start their nodes at different times.

**Fix.** The watches show when every link began to record. The time until then is excused, with `gap_budget` more for the workers. If the rest suggests training, epoch 1 has an account and a finding like any other.

**Cost.** An operator that starts its workers long after its links gets a finding. `tapseal verify` has no watches, and still gives epoch 1 no account.

**Test.** `TestTrainingInTheFirstEpochIsFound`, in `standing`.
