# An outage of every tap can take a finding of unexplained compute off the list (open)

**Found by** an independent test of the latest fixes.

**How it showed.** With epochs of 4 s and 8% of training, the only tap was stopped just after an epoch's reveals. That epoch's finding was listed, then missing for half a second, and then listed for good, in six stops of six. With epochs of an hour, it would have to be within 0.06 points of its threshold.

**Cause.** [Up to 2 s before a gap of every tap are excused](taps-outage-across-a-seal.md), and they can lie in an epoch whose finding has been listed. Why the finding came back was not established. It would stay away if the watches went on placing the gap that early.

**Fix.** None yet, and none was tried. Each finding could wait until the watches reach a few seconds past its seal. That must not hide it for good when the replicas stop there, or put the console at odds with `tapseal verify`. Undoing the excuse would bring back findings against honest operators, which is worse.

**Cost.** None. The time is still counted as unexplained, so the claim stays unconfirmed.

**Test.** `TestAFindingOfComputeStaysListedWhenEveryTapStopsJustAfterItsEpoch`, in `standing`, which is expected to fail.
