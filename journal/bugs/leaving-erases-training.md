# Closing a site erased its covert training

**Found by** an independent test of many sites.

**How it showed.** A past period went from over budget to passed once `--leave` named the last epoch that had served.

**Cause.** The period was cut at that epoch, however long before the edition it was.

**Fix.** A later epoch with a finding of compute counts, if it was sealed by the date of leaving. That date is the proposal's, and a second test held one back while it trained. So `enact` now reads the site, and refuses if it has been over budget since, or has a budget and cannot be read.

**Cost.** An honest site must keep its idle work running until the enactment, or have the office add `--force`: accelerators that are off look like training. A cheat can still train unseen after the last epoch that both parties sign for, if the site's audit has stopped.

**Test.** `TestLeavingErasesNoTrainingFromBeforeTheEdition`.
