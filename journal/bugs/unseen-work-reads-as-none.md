# Work that no sample could reach was missing from the bound

**Found by** independent tests of the claims and of upgrades.

**How it showed.** Forty long prompts whose answers never ended were 40% of the work, and the bound said 4.2%. Across an upgrade from format 3, it said 4.5% of a true 55%.

**Cause.** Work was counted only in an exchange's record, and not at all under format 3.

**Fix.** Heads count the work of begun answers, and what has no record counts as bad. A period with an epoch of format 3 has a bound of 1.

**Cost.** One counter. Unended work in epochs of format 4 stays unknown.

**Test.** `TestWorkThatNoSampleCanReachCountsAsBad`, in `standing`.
