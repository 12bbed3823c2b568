# A link was judged, and served, before its first epoch

**Found by** independent tests of the administration.

**How it showed.** A link was declared from an epoch 30 days away, and what still answered at its address gave a finding of concealment. A tap that was started early served with no budget for its gaps.

**Cause.** Replicas listed every link that would ever record, and taps opened a lane at once, but coverage counts a link only from its epoch.

**Fix.** A link is neither listed nor served until its first epoch has begun.

**Cost.** A new tap is not ready until then, and its link's first second or so is unrecorded.

**Test.** `TestALinkIsNeitherServedNorJudgedBeforeItsFirstEpoch`.
