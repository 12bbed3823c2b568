# Retired vaults left with the only shards, after an amendment shortened the epoch

**Found by** an independent test of suspected losses.

**How it showed.** Four vaults were replaced during a long answer, and their successors could not repair. A further amendment shortened the epoch. The four exited while the answer was still open, and its reveals were missed.

**Cause.** A retired vault stays until every answer that it stored has ended and been audited. That time was turned into a number of epochs once, at the retirement.

**Fix.** The replicas add up the lengths in the seals of the settled epochs since the retirement. Their status says which retirements have lasted long enough, and every node goes by that.

**Cost.** A field in the replicas' status. During a stay, replicas keep records beyond the receipt window, for up to `max_age`.

**Test.** `TestARetiredVaultIsReleasedOnceItsLongestAnswerIsSettledAndNoSooner`, in `internal/replica/rules`.
