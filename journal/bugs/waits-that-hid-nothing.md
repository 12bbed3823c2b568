# Three waits in tests hid no wrong answer, and one skip was too wide

**Found by** a reading of the history.

**How it showed.** Tests had been made to wait for a wiped office's page, for the operator's own status, and for a new cluster's vaults. The test with a real witness skipped, outside CI, on any failure to build it.

**Cause.** Each wait is for something that the product says is not ready. The office's overview gives `unread_through_epoch`, and claims nothing meanwhile. An inspector's `status` says that the operator's nodes were not checked. A vault is not replaced until the others know that they can spare it.

**Fix.** The first test now waits on the overview's own word, and fails if the page is then missing. The witness's test skips only if there is no network.

**Cost.** None.

**Test.** `overviewThrough`, in `test/standing`.
