# Two long replays cancelled each other for ever

**Found by** an independent test of the engines.

**How it showed.** On engines with one slot, two honest answers that each took over twice the timeout to replay never got a verdict.

**Cause.** The second timed out in the engine's queue, and so did the known answers that were then asked for. That withdrew the slots, and so cancelled the first. Both were then retried together.

**Fix.** A replay does not time out while it waits behind an earlier one that is getting tokens. Replays that have failed twice are also [retried one at a time](fatal-request-shielded-others.md).

**Cost.** None.

**Test.** `TestAReplayWaitsItsTurnOnAServerWithOneSlot` and `TestARequestThatHangsTimesOutThoughLaterOnesGetTokens`.
