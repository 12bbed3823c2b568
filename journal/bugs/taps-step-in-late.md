# A draw waited for minutes while its taps on duty were down

**Found by** `TestATapThatKeepsCrashingServesEachTimeAndIsAudited`, before any release.

**How it showed.** One link of 64 was running, and the deadline was 10 minutes. No opening had been posted two minutes after the draw. The deadline did not run, so nobody was accused.

**Cause.** [Further taps stepped in](../growth.md) only after each eighth of a deadline, and this tap was in the third wave.

**Fix.** A wave follows after at most 10 s without a reveal.

**Cost.** A draw that is stuck for another reason is fetched by every tap sooner.

**Test.** That one, and `TestALongDeadlineDoesNotKeepATapFromSteppingInSoon`.
