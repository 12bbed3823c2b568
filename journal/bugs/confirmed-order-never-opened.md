# After an outage, a follow-up was confirmed and never opened

Replaced in part: a replica now [notes which seal an order binds](confirmed-order-ceased-to-bind.md).

**How it showed.** It was found by reading, while the soak was given a check that every confirmed order is taken. On the fake clock, two replicas were paused for an epoch. An order for the oldest held epoch was then confirmed, the next seal left it out, and no later seal could take it.

**Cause.** A replica refused such an order only once the seal was due by ledger time. But that stands still in an outage, and a seal is made when either of two clocks says that it is due. So a majority could endorse the seal, and then accept the order.
A replica also confirmed any order that it had copied from another, however late.

**Fix.** Before it endorses a seal, a replica checks its orders again and syncs a note. It confirms an order for the oldest epoch only if that came before the note, and before the seal was due. A confirming majority and an endorsing one share a replica, so one of the two fails.

**Cost.** One more small write on each replica in each epoch. Repeating such an order to replicas that were refilled since can now give an error, though the order stands.

**Test.** `TestAnOrderThatMissesItsLastSealIsRefused`.
