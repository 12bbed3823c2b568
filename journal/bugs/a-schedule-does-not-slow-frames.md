# A release schedule did not slow signals in frames

**Found by** [the design's own account](../signalling.md#through-the-audits-own-traffic).

**How it showed.** Under a schedule, a tap took 3,000 frames of one byte in 37 ms, and 300 a second after that. Each has a record, which the lanes' readers see.

**Cause.** The limit was set for the shortest rounds, which a schedule does not need.

**Fix.** A small frame counts up to five times: see [the decision](../signalling.md#fewer-frames-under-a-schedule). That narrows the channel. [No design closes it](../signalling.md#why-the-lanes-channel-stays).

**Cost.** Under a schedule, text waits up to 20 ms for its frame, a divided answer takes five times the time, and a fast model's stream is padded for longer.

**Test.** `TestAScheduleLimitsTheFramesThatCanSignal` and `TestUnderAScheduleAStreamsBytesFollowItsTokensHoweverTheyShareFrames`.
