# After an amendment shortened `probe`, checkers slept on

**Found by** an independent attack on the fixes to probes.

**How it showed.** With `probe` cut from two hours to half a second, no probe came for minutes, and coverage was unconfirmed.

**Cause.** Each checker had drawn its pause under the old terms.

**Fix.** A pause is drawn again every five seconds.

**Cost.** None.

**Test.** `TestProbesSpeedUpAsSoonAsAnAmendmentSaysSo`, in `test/coverage`.
