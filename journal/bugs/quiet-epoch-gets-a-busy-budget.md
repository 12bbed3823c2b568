# An epoch with no traffic got the budget of a busy one

**Found by** a reading of the limits.

**How it showed.** Under a budget of 72%, which a half-busy engine needs, training with half the capacity passed in an epoch with no request. The standing's first sentence said only that compute was in order.

**Cause.** One budget covered both an idle worker's losses and a slow engine's.

**Fix.** An epoch's budget starts at `quiet_percent`, and grows with the time for which requests were open. Unless declared, that is 35%, and exceeding it leaves only a doubt. A pass now says at once in how much of the time training is not ruled out. See [the decision](../quiet-budget.md).

**Cost.** An optional key. An honest site that loses over 35% with no traffic is unconfirmed until it declares that. A cheat that keeps requests open still gets the whole budget.

**Test.** `TestAQuietEpochDoesNotGetTheBudgetOfABusyOne` and `TestAPassSaysFirstHowMuchTrainingCouldHide`, in `standing`.
