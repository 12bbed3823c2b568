# A dossier left out a departed site without a word

**Found by** a reading of the limits.

**How it showed.** A site went on serving after it had left the roster. A hostile exporter gave it no entry, and `verify` did not mention it.

**Cause.** The roster's word is enough for a site that has left and does not answer, and an exporter can say that of any.

**Fix.** `verify` begins with `INCOMPLETE`. It and its report name each such site, and say that only the roster vouches for it.

**What no design removes.** That file is the very one that an honest exporter writes if the site was switched off when it left, so no verifier can pass one and fail the other. Failing both would leave every dossier unconfirmed for ever after a site is lost. Closing evidence from the site would not help, since it can start again the day after. It takes both parties: an honest exporter [reads departed sites too](returned-site-is-never-read.md).

**Test.** `TestADossierWithoutASiteThatHasLeftIsNotComplete`, in `test/sites`. It replaces a test, marked as expected to fail, which wanted the dossier to fail.
