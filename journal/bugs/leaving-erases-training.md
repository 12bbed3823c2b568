# Closing a site erased its covert training

**Found by** an independent test of many sites.

**How it showed.** A past period went from over budget to passed once `--leave` named the last epoch that had served.

**Cause.** The period was cut at that epoch, however long before the edition it was.

**Fix.** A later epoch with a finding of compute counts, if it was sealed by the date of leaving.

**Cost.** That date is the proposal's. A cheat can train unseen after it, or by stopping its replicas after the last epoch that both parties sign for. An honest site must keep its idle work running until then.

**Test.** `TestLeavingErasesNoTrainingFromBeforeTheEdition`.
