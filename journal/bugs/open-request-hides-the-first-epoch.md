# Training in epoch 1 passed if a request was open

**Found by** an independent test of the claims.

**How it showed.** 70% of epoch 1 was training, and the whole life passed with 3% unexplained.

**Cause.** Epoch 1 had an account only if it suggested training, after open time was subtracted.

**Fix.** It has one if it falls short by more than the time allowed for starting.

**Cost.** None.

**Test.** `TestOpenRequestsDoNotTakeTheFirstEpochOutOfTheAccount`, in `standing`.
