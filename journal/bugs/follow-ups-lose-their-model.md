# Follow-ups of a withdrawn model named no model

**Found by** an independent test of an inspector's work.

**How it showed.** All 18 mismatches were under "(none named)", and `case open --model` found nothing.

**Cause.** A vote numbers its model among those of the epoch that opened the reserve.

**Fix.** The numbers go on through the earlier terms. To number by the epoch that is followed up would have changed what stored votes mean.

**Cost.** None.

**Test.** `TestAFollowUpsVotesNameAModelThatHasSinceBeenWithdrawn`.
