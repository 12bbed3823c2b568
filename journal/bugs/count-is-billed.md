# Counting tokens was billed as a prompt

**Found by** an independent test of receipts and bills.

**How it showed.** A count gave the same line of the bill as having the model read that prompt.

**Cause.** The tap stated usage on every path.

**Fix.** It states none for a count.

**Cost.** None.

**Test.** `TestACountOfTokensStatesNoUsage`.
