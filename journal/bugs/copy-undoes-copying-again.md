# A copy that was under way undid the order to copy everything again

**Found by** reading the replica's parts for lost wake-ups.

**Cause.** A replica refuses a late vote while it cannot read that epoch's chapter. So after mending one, it sets its cursors back. A copy that was running then stored its own cursor, and the replica lacked the vote until a restart.

**Fix.** A copy that finds that the cursor was set back meanwhile sets it back again.

**Test.** `TestACopyThatIsUnderWayDoesNotUndoCopyingAgain`.
