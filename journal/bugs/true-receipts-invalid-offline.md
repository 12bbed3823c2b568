# With no console, true receipts could read `invalid`

**Found by** an independent test of the users' tools.

**How it showed.** In two ways. After a successor accord, `receipt verify --dir` and `--accord FILE` called the old accord's receipts invalid. And offline, so were lines that a tap had signed with a new key, if an earlier line had a proof.

**Cause.** The verifier learned of a predecessor only from the console. And it took the accord that the earlier line had saved for the latest.

**Fix.** It reads the predecessor from the accord's file too. Offline, a line with no proof whose key is unknown is `unproven`.

**Cost.** Offline, a forged signature on such a line is `unproven` as well. Both exit with 1.

**Test.** `TestAReceiptOfAnAccordThatHasEndedIsNotCalledAForgery` and `TestOfflineAReceiptUnderAnUnknownKeyIsNotCalledAForgery`, in `test/clients`.
