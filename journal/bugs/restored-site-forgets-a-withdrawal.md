# A restored site forgets a withdrawal that a replaced key signed

This is open.

**Found by** an independent test of [dead keys](../dead-keys.md).

**How it showed.** With two taps, the operator withdrew one's key, and an amendment then replaced the operator's own. Every gateway and vault was restored from a copy that was older than the withdrawal. The withdrawn key then got an unrecorded answer, and five prompts of the other link. It got neither if the operator's key was left alone.

**Cause.** A withdrawal that a replaced key signed counts only once two nodes have sent it, since that key may be stolen too. Only one tap was left to send it. In the middle of an upgrade it is enough that one gateway is restored, if just one vault or tap can tell it.

**Not tried.** Taking one tap's word would let a thief with a box and the old key shut out every link. The replicas could sign that they hold the withdrawal, which is a new statement. Meanwhile `keys withdraw` can be run again, since it signs with the new key.

**Test.** `TestARestoredSiteHearsOfAWithdrawalThatAReplacedKeySigned`, in `test/amendments`, is expected to fail.
