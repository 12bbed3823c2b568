# A retired office exported a dossier that was unsound

**Found by** an independent test of the operator's tools.

**How it showed.** `export` succeeded, and `verify` refused the signature.

**Cause.** The exporter checked everything but its own signature.

**Fix.** It checks that too, and says to use another key.

**Cost.** None.

**Test.** `TestARetiredOfficeExportsNoDossierThatWouldBeUnsound`.
