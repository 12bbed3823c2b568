# A busy tap accused the operator of signalling

**Found by** an independent test of overload.

**How it showed.** Under a release schedule, at three times the streams that a tap could carry, four epochs got `signalling-over-budget`. The gateways were on time.

**Cause.** The tap read their frames late, and excused stalls only once it had skipped three ticks at once.

**Fix.** A frame or a tick that waits a quarter of a tick for the tap frees the open streams from the pace. A cheat gains nothing, since its gateway could already say that it is slowed.
That ended the findings, but streams still stalled so often that the claim was unconfirmed. So a tap that is late with frames also [leaves out ticks](../lost-time.md#a-schedule-on-a-busy-tap).

**Test.** `TestStallsAreTheOperatorsOwnOnlyIfTheTapWasOnTime` and `TestATapThatIsBehindItsFramesLeavesOutAtMostEverySecondTick`.
