# Serving during a cold start's wait lost answers, hid training and stopped links

**Found by** independent tests of recovery, of scale and of the standing.

**How it showed.** With a node absent after a power cut:

- Four wrong clocks lost every answer of the wait, and one wrong clock kept a link down.
- An absent checker that proved a lost seal left a day's answers in no epoch.
- A replica that was refilled, or had kept running, refused records, so one more fault stopped the links.
- The long epoch hid a burst of training, had one epoch's budgets, and was sampled thinly.

**Cause.** The replicas took records that they could not yet seal.

**Fix.** [They no longer do](../no-service-in-a-wait.md).

**Test.** `TestAfterEveryNodeHasRestartedTheLinksWaitForAnAbsentOneAndNoEpochIsStretched`, `TestNoAnswerIsLostToASealThatOnlyTheFourthReplicaHasWhateverTheClocksSay`, `TestAPowerCutAtTheOperatorsSiteNeedsNoneOfItsDeadNodes` and `TestNoStrikeInsideASealOrAWaitLosesAnything`.
