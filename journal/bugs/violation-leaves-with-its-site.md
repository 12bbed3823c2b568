# A violation could leave the roster with its site

**Cause.** A site that has left is judged up to its last epoch, and only recorded output showed that to be too early. But a bypass records nothing, and follow-ups and credit are checked in epochs with no output. Leaving turned a proved bypass into an unconfirmed standing.

The opposite fault was in dossiers. None counted an epoch as archived, so a site that had left in good order was judged past its end, and its dead taps left the period unconfirmed.

**Fix.** A site has not left while a later epoch has concealment, a failure or a follow-up that has not matched. The parties can then name a later epoch. A dossier's epochs are archived as far as two testimonies say.

**What remains.** A dossier that lacks a site which left before its period takes the roster's word for that, unless the office says that it has seen a violation there.

**Test.** `TestLeavingUndoesNoViolationAfterTheLastRecordedAnswer` and `TestADossierOfASitesLastDaysShowsThatItLeftInGoodOrder`.
