# A typed name looked verified in all that is handed on

**Found by** an independent test of the guards.

**How it showed.** `case show`, `verify` and the CSV showed it like one from the proxy.

**Cause.** Only the page printed the mark.

**Fix.** The commands print it, and the CSV has two more columns, at its end.

**Cost.** None.

**Test.** `TestAConfirmedClosureStaysWhateverAnotherOfficeSavesAfterwards`.
