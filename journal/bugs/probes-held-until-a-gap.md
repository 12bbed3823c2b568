# A link that held every streamed probe until a gap kept coverage holding

**Found by** an independent test of the fixes to the probes.

**How it showed.** A front never answered streamed requests, and closed them whenever the tap restarted. None of 276 streamed probes was answered, and coverage held.

**Cause.** Since [the fix for slow models](slow-model-fails-probes.md), a probe counts when it ends, and not at all if the tap is then away.

**Fix.** A probe that fails also counts if the tap was still running ten seconds after it was sent.

**Cost.** A tap's crash counts against the probes that had taken that long.

**Test.** `TestProbesThatWereHeldUntilAGapCountAsFailed`, in `test/coverage`.
