# A link that held every streamed probe until a gap kept coverage holding

**Found by** an independent test of the fixes to the probes.

**How it showed.** A front never answered streamed requests, and closed them whenever the tap restarted. None of 276 streamed probes was answered, and coverage held.

**Cause.** Since [the fix for slow models](slow-model-fails-probes.md), a probe counts when it ends, and not at all if the tap is then away.

**Fix.** A probe that fails also counts if the tap was still running ten seconds after it was sent. That alone left the case as it was, since the failures came in bursts and other forms' receipts outweighed them. So the wait for a receipt is now also measured for each form of request.

**Cost.** A tap's crash counts against the probes that had taken that long. A held form shows only after `gap_budget` and 20 intervals of `probe`.

**Test.** `TestProbesThatWereHeldUntilAGapCountAsFailed`, in `test/coverage`, and `TestReceiptsForOtherFormsDoNotExcuseOneThatIsNeverAnswered`, in `internal/checker`.
