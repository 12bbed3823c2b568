# A restart of the office forgot that a witness had seen another history

**Found by** an independent test of the latest fixes.

**How it showed.** The office was restarted while that witness was down. `status` then said that all was well, and the report had no caution.

**Cause.** The conflict was only in memory.

**Fix.** The office keeps a file, `conflict-*`, from the conflict until that witness's next cosignature.

**Cost.** That file. An office that has lost its disk knows of the conflict only once the witness answers again.

**Test.** `TestAWitnessesConflictOutlivesARestart`, in `internal/office/epochlog`.
