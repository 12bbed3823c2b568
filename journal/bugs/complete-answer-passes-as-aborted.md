# A complete stream that was rewritten to end with an error passed

**Found by** an independent test of the clients.

**How it showed.** With its finish reason replaced by the `over_age` event, a complete answer still verified, so a user could dispute a bill.

**Cause.** All three packages compared only the engines' errors with the receipt.

**Fix.** None of them accepts an error event under a receipt that says that the answer is complete.

**Cost.** None.

**Test.** `TestOnlyAnAnswerThatIsNotCompleteCanEndWithAnError`.
