# Three replicas on copies of their last seconds decided a slot again

**Found by** a review of the rule by which three replicas started without the fourth.

**How it showed.** An amendment was confirmed. Three replicas were then put back by a moment, and the fourth stayed dead. They certified another amendment with the same number.

**Cause.** Only seals were pledged. For other slots the replicas relied on stamps, which the offices and checkers got afterwards, and which counted as current for 3 s.

**Fix.** Every cosignature waits until another node holds a [bookmark](../bookmarks.md) that has its pledge. Stamps are gone.

**Test.** `TestThreeReplicasOnCopiesOfTheirLastSecondsDecideNoSlotAgain` failed without it, with the other nodes in touch and cut off.
