# The tests' watchdog took slow work for a deadlock

**Found by** the gate, on a crowded machine.

**How it showed.** `TestAVaultOnDamagedFilesIsReadyOnlyOnceItHasRebuiltThem` panicked under the race detector, saying that the fake clock had stopped. Its stacks were not kept.

**Cause.** The test sends 84 MB, and 24 s of processor time fall between two beats of the fake clock. The watchdog allowed a minute of real time, and the gate runs such tests at the lowest priority.

**Fix.** A minute without a beat is a deadlock only if no goroutine can work. Otherwise the watchdog waits for five minutes of processor time.

**Cost.** An endless loop is reported four minutes later.

**Test.** `TestTheWatchdogTellsSlowWorkFromADeadlockAndALoop`.
