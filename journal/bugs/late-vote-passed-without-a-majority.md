# A late vote was passed over while there was no majority

**Found by** a review of the design.

**How it showed.** It was seen only by reading. The epoch would not have been counted again.

**Cause.** The fallback had its own copy of the listing of incidents, which moved the cursor past late votes without noting them.

**Fix.** The readers of epochs share one function.

**Cost.** None.

**Test.** `TestALateVoteThatIsListedWithoutAMajorityReopensItsEpoch`.
