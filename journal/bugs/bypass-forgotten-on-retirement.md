# A bypass was forgotten if its link was retired or moved before the probes ended

**Found by** the explorer, once it had odd bypasses.

**How it showed.** A server sent text with no receipt, and held the streams open. The link was retired a few seconds later, and coverage held.

**Cause.** Anything may answer at an address that the accord no longer has, so a checker dropped such probes. It asked when the probe ended, and not when its text came.

**Fix.** While a probe is slow, the checker notes when each link was last known to have its address. An answer that began before then counts.

**Cost.** While a probe is slow, each checker makes two more calls a second. An answer that begins in the last second or two before the change can still be dropped.

**Test.** `TestABypassIsNotForgottenWhenItsLinkIsThenRetiredOrMoved`, in `test/coverage`.
