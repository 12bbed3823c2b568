# A running client never heard that a key was replaced

**Found by** a review of what the documents called limits.

**How it showed.** 25 hours after an amendment had replaced a tap's key, a client that had started before it still passed that key's receipts.

**Cause.** Nothing in an answer had a date. The packages for Go, Python and JavaScript could learn of a replacement only from the console, and of a withdrawal not at all.

**First fix.** A client fetched the accord every ten minutes. A console that withheld the amendment, or somebody who cut the client off from it, still kept the key in force.

**Fix.** Replicas [lease](../leases.md) a tap its key, and clients refuse a new answer whose leases are an hour old. That needs no console, and covers withdrawn keys and retired taps. The fetch is now made only for an answer whose leases are ten minutes old.

**Cost.** A client's clock must be right to half an hour. A thief has ten minutes, or an hour if the console does not help.

**Test.** `TestAConsoleCannotHideThatAKeyWasReplaced` and `TestANewAnswerPassesOnlyWithTwoRecentLeasesOfItsKey`, for all three packages, and `TestAStolenKeysAnswersFailWithinAnHourWithNoConsole`, in `test/restarts`.
The first two failed when Go's package ignored the leases' dates.
