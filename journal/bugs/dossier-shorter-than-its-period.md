# A dossier could stop short of a violation, and verify as compliant

**Cause.** The exporter chooses both the period that it names and the epochs to which the replicas testify, and the verifier did not compare them. An office alone could stop the testimonies before a mismatch, and `verify` said `COMPLETE` and compliant. Skipping the first epochs gave `COMPLETE` and unconfirmed.

A dossier also reached as far as its second newest testimony. For the epochs after an old one, that left one honest replica and a liar, and the evidence needed to show only as much as the liar counted.

**Fix.** The verifier works out which epochs and timesheets the period needs, and a dossier without them is unsound. It reaches only as far as a majority of the testimonies do. So that a liar cannot cut an honest export short, the exporter takes no testimony from before the last seal.

**What remains.** Testimonies are ordered by seals, so one may be from earlier in the open epoch. With a liar's help, the exporter can leave out what was found since the last seal, as it could by exporting then.

**Test.** `TestADossierMustHaveEveryEpochOfThePeriodThatItNames`, `TestADossierReachesOnlyAsFarAsAMajorityOfItsTestimonies`, and for honest exports `TestALiarCannotCutAnHonestExportShort` and `TestAnHonestExportGivesTheLedgersStandingWhateverHasHappened`.
