# JavaScript and Python called the true answers to three odd requests invalid

**Found by** an independent test of the clients.

**How it showed.** The requests had a string with four million escapes, `metadata` that was 2,000 levels deep, and a stray memo between a reference and its own memo.

**Cause.** A regular expression overflowed, Python's parser ran out of stack, and the tap used a memo that the specification drops.

**Fix.** JavaScript scans strings with a loop. The tap refuses an ignored field that is over 256 levels deep, and the stray memo.

**Cost.** The tap refuses two kinds of request that it took. At first Go's verifier refused a saved one too, as a test of this fix found; now only the tap does.

**Test.** `TestNoPackageRejectsTheTrueAnswerToAnOddRequest`.
