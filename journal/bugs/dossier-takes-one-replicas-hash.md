# A dossier's report took each bundle's hash on one replica's word

**Found by** a reading of the code, during an independent test of an inspector's work.

**How it showed.** A lying replica could have the report print a hash that no true bundle has.

**Cause.** The first testimony's was used.

**Fix.** Two must agree.

**Cost.** None.

**Test.** `TestADossierTakesNoBundlesHashOnOneReplicasWord`.
