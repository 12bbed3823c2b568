# Taps went on serving while ledger time stood still, so no deadline ran

**Found by** an independent test of the replicas.

**How it showed.** One replica of four was dead, and the link between two others was cut. Taps served, and epochs were sealed. An operator that withheld its openings got no miss, and was never stopped.

**Cause.** Ticks need a majority that hear each other directly, and records and seals do not. Every rule that stops service for a late audit goes by ledger time.

**Fix.** A replica refuses records once its ledger time has stood still for `overdue`, and says why.

**Cost.** Those two faults together now stop the service after `overdue`.

**Test.** `TestServiceStopsWhileLedgerTimeStandsStill`.
