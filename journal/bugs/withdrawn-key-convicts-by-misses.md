# A tap's key convicted the operator, though it was withdrawn before the seal

**Found by** an independent test of keys and access.

**How it showed.** A thief committed 200 records of answers that were never served, and the operator withdrew the key at once. The epoch still had ten missed reveals, and the standing was `not-compliant`.

**Cause.** A withdrawal ended the lane, but what the lane had committed was drawn and judged like any other.

**Fix.** From level 2, each replica's report for a seal says which lanes belong to withdrawn keys. Checkers vote `not-replayable` on a miss in such a lane, which leaves the claim unconfirmed and accuses nobody. A mismatch counts as before. [The options](../dead-keys.md#records-of-a-withdrawn-key)

**Cost.** A cheat can withdraw a key before the seal, and hide that epoch's answers. It is then unconfirmed and not convicted, has all those samples counted as bad, and loses the link until the office signs, unless an amendment has replaced that key in the same epoch anyway. It must decide before the draw. A thief whom nobody notices before the seal [still convicts](stolen-taps-key.md).

**Test.** `TestOnlyAKeyThatWasWithdrawnBeforeTheSealConvictsNobodyOfAMiss`, in `test/restarts`. Its case at level 1 shows the old result.
