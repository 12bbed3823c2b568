# A console or the register kept a closed epoch pending for good

**Found by** an independent test of many sites, and of an inspector's work.

**How it showed.** An honest site was unconfirmed in every later period, for verdicts that were "overdue" although the epoch was archived. At the register that outlasted a restart.

**Cause.** An epoch was fetched again only if it had more failures, votes or reveals. A match is certified after its last vote, and changed none of those.

**Fix.** The number of verdicts counts too, also for the bundle that the pages keep. We first counted matches, and so refused sound evidence from a replica that called mismatches matches.

**Cost.** Up to one more fetch of each epoch.

**Test.** `TestACountWithEveryVoteIsFetchedAgainOnceItsMatchesAreCertified` and `TestTheKeptBundleIsFetchedAgainForAVerdictThatCameAfterTheLastVote`.
