# An office's replaced key could keep the office from following up

**Found by** reading the rules for orders.

**How it showed.** An order names a held epoch, so it verifies under the key of that time. A lying replica with that key could pass on orders, or propose a seal full of them. They used up the quota, while the hold of a suspect epoch ran out.

**Fix.** Replicas copy such an order only from two peers, like a replaced key's other statements. In a seal it gets only the room that other orders leave.

**Not chosen.** Refusing them. An order's key names only its reserve, so a true one that was waiting at the amendment would have blocked that reserve.

**What remains.** Until the hold ends, a lying proposer with that key can still open reserves in the spare room. It chooses no sample, and only checkers read them.

**Test.** `TestAReplacedKeysOrdersDoNotCrowdOutTheOffices`.
