# Under a release schedule, text that had been released still counted against the tap's memory

**Found by** an independent test of the fixes to the tap.

**How it showed.** Eight streams whose clients had read 900 KB were charged 680 KB. By arithmetic, some thousands of long streams would have been cut.

**Cause.** [The bound on answers' memory](gateway-exhausts-tap.md) added what the schedule held back, and never took it off.

**Fix.** A release takes its text off.

**Cost.** None.

**Test.** `TestTextThatABackendHasReleasedIsNoLongerHeldAgainstIt`, in `core/api`.
