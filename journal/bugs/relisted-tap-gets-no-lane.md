# A retired tap that was listed again got no lane until that amendment's epoch

**Found by** an independent test of the parties' tools, as a lead.

**How it showed.** The tap was refused with `an amendment has retired tap-1`, although a new tap is meant to start at once.

**Cause.** Only the terms of the open epoch were asked whether the tap is retired.

**Fix.** A tap that the latest terms list may claim a lane.

**Cost.** None.

**Test.** `TestATapThatIsListedAgainGetsALaneAtOnce`, in `internal/replica/rules`.
