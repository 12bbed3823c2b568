# A report did not say that a witness had seen another history

**Found by** a reading of the console.

**How it showed.** The overview and an alert named the witness. A report that was printed at the same time had no word of it, nor had the webhook, and `tapseal status` said that all was well.

**Cause.** Reports were made from the ledger alone, and only the running office hears from witnesses.

**Fix.** Reports have a caution, `status` fails with a line `witness`, and the webhook gets a post. The commands learn of it from a header of the console's `/readyz`. The standing is unchanged, since a witness is no party to the accord, and may itself be wrong. For the same reason there is no finding.

**Cost.** Anybody who reaches the console can see that there is a conflict. `tapseal report` waits up to 3 s for the console, and lacks the caution if that does not answer.

**Test.** `TestAWitnessThatHasSeenAnotherHistoryNeedsAttention`, in `internal/office/console`, and `TestStatusTheReportAndTheWebhookTellOfAWitnessThatHasSeenAnotherHistory`, in `test/console`.
