# Retired vaults left with the only shards, after an amendment shortened the epoch

**Found by** an independent test of suspected losses.

**How it showed.** Four vaults were replaced during a long answer, and their successors could not repair. A further amendment shortened the epoch. The four exited while the answer was still open, and its reveals were missed.

**Cause.** A retired vault stays until every answer that it stored has ended and been audited. That time was turned into a number of epochs once, at the retirement.

**Fix.** An amendment that shortens the epoch lengthens every stay in proportion. Early seals were already forbidden during a stay.

**Cost.** None. Nothing that is signed changes, but a stay that an earlier build computed for such an accord becomes longer.

**Test.** `TestARetiredVaultOutstaysItsAnswersHoweverEpochsChange`, in `core/wire`.
