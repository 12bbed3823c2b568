# A client with no valid key reached the engine under the gateway's

**Found by** an independent test of clients.

**How it showed.** A stranger got 401, but its 360 KB had first cost the engine over a second in `/apply-template`.

**Cause.** The check of the tap's line came before the request that admits an exchange.

**Fix.** It comes at that request's first event, before any text is passed on.

**Cost.** A chat that fails the check has had its prompt read.

**Test.** `TestNothingOfARequestGoesWithOurKeyBeforeItIsAdmitted`.
