# Under a roster, an earlier release's receipts were `invalid`, and an ended accord's gave an error

**Found by** an independent test of receipts.

**How it showed.** The site's own console called the same lines `sealed` and `unproven`.

**Cause.** The site was found by a test that knew no legacy receipts. A site that had left was asked at an address where its successor answers.

**Fix.** The site is found as an earlier accord is, with its whole accord where that is known. A receipt of a site that has left is `unproven` if its console does not answer for it.

**Cost.** None.

**Test.** `TestLegacyReceiptsHoldUnderARoster`, `TestAReceiptOfASiteThatLeftIsUnprovenIfItsConsoleDisownsIt`.
