# After a restore amid its reveals, an epoch never settled

**Found by** an independent test of restored replicas.

**How it showed.** The samples that had been revealed stayed pending, and the links stopped until the vaults were restarted.

**Cause.** A vault dropped a sample for good once it was revealed. It began an epoch again only if it had no other work on it, and only if the site had a second tap. Our first fix missed that last condition, and the real programs still stuck.

**Fix.** A vault remembers what it dropped. While its tap lacks any of those, it gives nothing up. If that lasts, it begins the epoch again, with one tap too.

**Cost.** That takes up to half a deadline. A cheat gains nothing, since it never had to give up.

**Test.** `TestADrawThatLosesARevealIsBegunAgainAndNotGivenUp`, `TestVaultsRevealAgainWhatRestoredReplicasHaveLost`.
