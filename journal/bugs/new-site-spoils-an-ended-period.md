# A new site made a period from before it joined unconfirmed

**Found by** an independent test of the readers.

**How it showed.** A site's audit ran without customers before it was added. A period that had passed then no longer did, and disagreed with its saved dossier.

**Cause.** A site was left out only if its record also began after the period.

**Fix.** In a period that ended before it joined, a site whose record can be read counts only if it has a violation, or was over its budget for compute.

A cheat gains nothing: both parties sign the date, and until then the site was in no roster.

**Test.** `TestASiteCountsBeforeItJoinedOnlyForAViolation`, in `test/sites`.
