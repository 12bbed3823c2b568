# An office's replaced key could keep the office from following up

**Found by** reading the rules for orders.

**How it showed.** An order names a held epoch, so it verifies under the key of that time. A lying replica with that key could pass on orders, or propose a seal full of them. They used up the quota, while the hold of a suspect epoch ran out.

**First fix.** Replicas copied such an order only from two peers, and in a seal it got only the room that other orders left. Until the hold ended, a lying proposer with that key could still open reserves in the spare room.

**Fix.** The first seal after the amendment is the last that may take the old key's orders, whatever epoch the amendment names. That seal must take all that its endorsers hold, even those that came after it was due. A confirmed order reached a majority before the amendment, and the seal needs new endorsements after it, so none is lost. Later the key's orders are neither copied nor sealed, and the office's own order for the same reserve takes the place of one that is left over. An office that retires is told to order with another in its last epoch. The two classes of order are gone.

| Not chosen | Why |
|---|---|
| The office signs waiting orders again | It may be down until the hold ends, since it must first be restarted with its new key. It could also be led to sign a thief's. |
| An endorser takes an old key's order only if it holds it | One that reached a single replica would be required by that replica and refused by the others. With another replica down, no seal could pass. |

**Cost.** A thief and a liar can still use the quota of that one seal, as they could of the seals before.

**Test.** `TestALiarCannotOpenAReserveWithAReplacedKey`, `TestAReplacedKeysOrdersDoNotCrowdOutTheOffices` and `TestReplacingTheOfficesKeyLosesNoConfirmedOrder`. The second used to require that the old key's order be sealed beside the new key's, and now requires that it is not.
The first failed with a replaced key's orders allowed.
