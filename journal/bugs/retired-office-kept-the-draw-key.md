# A retired office kept a draw key that was still in force

**Found by** a review of the journal.

**How it showed.** Whoever found its disk had the office's half of every later draw, and the keys of the notes and the log.

**Cause.** Offices share that key, and retirement left it as it was.

**Fix.** `enact` refuses to retire an office unless `draw_key` changes too. `--force` is for a key file that is known to be destroyed, which the ledger could not know. An office that itself colludes with a checker and a replica can still try seals, as [the limits](../../docs/limits.md#what-must-be-trusted) say.

**Cost.** The other offices need new keys, and a restart.

**Test.** `TestRetiringAnOfficeTakesItsDrawKeyOutOfForce`, `TestTheSurvivorReplacesAnOfficeThatIsGoneForGood`.
