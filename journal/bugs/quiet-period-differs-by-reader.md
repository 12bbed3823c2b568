# The console differed from the command on a quiet past period

**Found by** an independent test of an inspector's work.

**How it showed.** After the checkers had restarted, one said compliant, and the command and the dossier unconfirmed.

**Cause.** A reader of the period omitted the reports after it, so each checker seemed to have stopped with probes unreported.

**Fix.** The omission begins only after each checker's next report.

**Cost.** Usually one more epoch's reports. While a checker never reports again, nothing is omitted.

**Test.** `TestAQuietPeriodIsTheSameForEveryReaderAfterTheCheckersRestart`.
