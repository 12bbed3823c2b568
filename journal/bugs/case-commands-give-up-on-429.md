# The third command in a row about a case failed

**Cause.** The console rations its public routes by address, and `tapseal case` gave up at the first 429.

**Fix.** It asks again each second, up to ten times. A statement that is sent twice is filed once.

**Test.** `TestAPartyWaitsForItsTurnAtTheConsole`.
