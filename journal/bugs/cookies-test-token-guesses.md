# Guesses at the token were not slowed if they came as cookies

**Found by** an independent test of an earlier fix.

**How it showed.** One address tested over 500 guesses a second.

**Cause.** A cookie's MAC was keyed by the token alone.

**Fix.** The office's own key is part of the MAC's key. A list of ended sessions that cannot be read now ends them all, and does not stop the office.

**Cost.** Replacing the office's key signs everybody out.

**Test.** `TestASessionOpensNoOtherProcessWithTheSameTokenAndKey`. Cookies have since [become random](sessions-outlive-signing-out.md).
