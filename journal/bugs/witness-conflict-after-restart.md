# A restart made the office report that its witness had seen another history

**Found by** an independent test of the office.

**How it showed.** With over 1,024 epochs, each clean restart raised the alarm that means rewritten history.

**Cause.** The log is rebuilt in batches at each start, and a checkpoint of the first batch was sent to a witness that held more.

**Fix.** No witness is asked, and no latest checkpoint served, until the log has reached the newest epoch.

**Cost.** `/checkpoint` answers 503 meanwhile.

**Test.** `TestALogThatIsBeingRebuiltHasNoLatestCheckpoint`.
