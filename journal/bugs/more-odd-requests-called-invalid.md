# True answers to three more odd requests were called invalid

**Found by** an independent test of the users' tools.

**How it showed.** Python rejected the answers to a memo with no dot, and to a memo of a memo. Python and JavaScript rejected the one to a temperature that was written with 100,000 zeros and as large an exponent.

**Cause.** Python matched a memo to its item by another rule than the tap's. Go stops reading very long exponents.

**Fix.** Python has the tap's rule. A tap refuses a number of over 500 characters.

**Cost.** An earlier receipt for such a number passes only in Go.

**Test.** `TestNoPackageRejectsTheTrueAnswerToAnOddRequest`, in `test/clients`.
