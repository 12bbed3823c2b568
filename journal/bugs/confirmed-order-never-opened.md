# A confirmed follow-up order was never opened

**Found by** an independent test of the cases.

**How it showed.** Eight orders came at once, for a quota of four. 25 of 84 confirmed ones were never opened.

**Cause.** Each replica applied the quota in its own order of arrival. A refused order that one had taken spread to all, and the seal took the first that fitted.

**Fix.** An office books places before it submits any order: it tells a majority, and then asks a majority. It goes on only if it sees no more than the quota, so no order exists that a seal lacks room for.

Letting a seal exceed the quota would let the office read more than the accord allows. A signed place in the order would not do either, since two offices can sign the same one.

**Cost.** Three more calls for an order. Bookings are in memory, so they do not outlast a restart of two replicas during that second.

**Test.** `TestEveryConfirmedOrderIsOpenedThoughMoreThanTheQuotaComeAtOnce`.
