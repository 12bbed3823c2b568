# Quiet links can store more than their text (open)

**Found by** `TestAQuietClusterKeepsWithinTheSameLimits`.

**How it showed.** Paced streams on four gateways took from 0.93 to 1.23 times their text, against a limit of 1.00. That limit stands, since the code is still 6+3 while all vaults are well.

**Cause.** In a run that gave 1.000, with no twin and no sturdier code, shards' data took 0.79, their headers 0.11, indexes 0.05, and small files and rounding 0.05. It had 13,847 frames. Each costs about 160 bytes, whatever it holds, and a quicker machine makes more of them. The run that gave 1.23 was on crowded cores, where late vaults get sturdier codes, but it was not broken down.

**Fix.** None was built. A short header has eight bytes already. Fewer frames would mean holding tokens for longer than 10 ms, which every client would feel, to save space where little is used.

**Test.** `TestALoneSlowStreamTakesNoMoreThanItsText` is expected to fail.
