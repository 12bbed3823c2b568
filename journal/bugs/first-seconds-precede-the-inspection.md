# An accord's first seconds can read as before the inspection (open)

**Found by** the explorer's test of odd bypasses, with seed 1, in one run of about twenty.

**How it showed.** All four replicas lost power within four seconds of their first start. A period with a bypass then stayed unconfirmed: "The inspection had not begun by the end of this period."

**Cause,** by reading. A replica saves its first watch only once ledger time runs, and syncs it up to a second later. If most have none, epoch 1 begins at their restart.

**Fix.** None has been tried. The period is not green, and the whole life shows the bypass.

**Test.** `TestNoOddBypassLeavesTheStandingCompliant` marks exactly that answer as a known bug.
