# A confirmed order could cease to bind its last seal

**Found by** reading [an earlier fix](confirmed-order-never-opened.md), before any release.

**How it showed.** In the rules' tests, a replica confirmed an order for the oldest held epoch, and then endorsed a seal without it. A lying proposer could use that, and an honest one's seal could cross the order.

**Cause.** Each check compared the order's ledger time with the seal's due time afresh, and both can move. A stamp that is made while a replica's time is out of date gets the time after the jump. Ended lanes, or a corrected start of the epoch, bring the seal forward.

**Fix.** When it saves an order, a replica notes the first epoch whose seal must take it. That replaces the stamp, and a comparison of revisions.

**Test.** `TestAConfirmedOrderStaysBindingWhateverTheClockThenSays`.
