# A proxy's key that had been removed still convicted, while any tap was off

**Found by** an independent test of the standing.

**How it showed.** Two links shared a proxy, and one tap was off. Thirty seconds after the operator had removed a key, an answer under it on the other link gave `not-compliant`.

**Cause.** Any tap's word confirms a key, and a silent tap keeps its keys. The same held for a certificate that taps share. A checker that had been down also trusted its saved keys for ten seconds.

**Fix.** A key that one tap gives up goes for every tap that does not confirm it again. A checker asks at its start, and blames nobody until it has. A cheat gains nothing: it could always answer under a key that convicts nobody, and that never passes.

**Test.** `TestAKeyThatOneTapGivesUpConvictsOnlyWhileAnotherStillConfirmsIt` and `TestASharedKeyThatOneTapReplacesNoLongerConvictsThroughASilentOne`.
