# A report did not say that a witness had seen another history

**Found by** a reading of the console.

**How it showed.** The overview and an alert named the witness. A report that was printed at the same time had no word of it.

**Cause.** Reports were made from the ledger alone, and only the running office hears from witnesses.

**Fix.** The console's reports have a caution for each such witness. The standing is unchanged, since a witness is no party to the accord, and may itself be wrong. For the same reason there is no finding, and so no post to the webhook.

**Cost.** None. A report from the command line asks no witness, and cannot have the caution.

**Test.** `TestAWitnessThatHasSeenAnotherHistoryNeedsAttention`, in `internal/office/console`.
