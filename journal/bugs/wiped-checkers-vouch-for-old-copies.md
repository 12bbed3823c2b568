# Checkers that had lost their disks vouched for replicas on old copies

**Found by** a review of the fix for replicas on old copies.

**How it showed.** On the fake clock, every replica went back to an old copy, and two checkers and the tap were wiped. With the office and the third checker down, an epoch got a second root.

**Cause.** After a cold start the replicas waited for any two of the office and the checkers. A checker with an empty disk finds nothing missing from any copy. Nor does one that was off when the copy was made.

**Fix.** The replicas go on without one of the four only on the word of those that remember something. It takes two that lack at most the last seal, or else three. A checker now saves that it has seen a ledger with no seal, which tells it apart from one that remembers nothing. If all four answer, nobody can know better, and the wait ends whatever they remember.

**What is left.** Suppose that two of the four stopped in the very epoch of the copies, or the one before, or three stopped earlier, and that the others are down at the cold start. Each node that runs then has the state, and gets the messages, that it would after a power cut with those others dead. The replicas could only wait for them for ever, and a checker whose key is lost would then end the accord. We tried waiting for three of the four. That narrows the case without closing it, and stops the service at every cold start while two checkers are down.

**Cost.** A cold start waits for a dead checker or office if too few of the others remember. Starting it with an empty disk is enough. The reminder has a new field, without which an earlier checker counts as remembering nothing until the first seal.

**Test.** `TestReplicasOnOldCopiesWaitForAnOfficeThatKnowsBetter` and `TestSoundReplicasGoOnAfterAColdStartIfNobodyWhoIsSilentCanKnowBetter`, in `test/replicas`.
