# Reading a short period verified every finding

It cost time, and gave no wrong answer.

**Found by** a review of what the documents called limits.

**How it showed.** A reading of the last second verified an outage of many epochs before.

**Cause.** Replicas listed incidents from a cursor, and not by period.

**The first attempt** left out every finding that is dated before the period. Three tests in `standing` failed, two with false greens, since the rules for earlier bypasses and receipts read old findings.

**Fix.** The reader names the last epoch that it skips. Replicas leave out an incident that has its date, was measured only up to that epoch, and needs no exhibit. So concealment, bypasses and missing receipts are always listed, and those are rare. The reader lists everything after all in two cases:

| Case | Why |
|---|---|
| There has been a bypass | Any later outage shows that its tap has a new lane |
| An old incident has no date | A liar may have listed it without its certificate, to raise a doubt |

So a liar can make a reading as slow as it was, and can change nothing in it. It cannot hide an incident either, since honest replicas list every one that is undated or recent.

Whoever verifies a dossier cannot ask again. So a replica that knows of a bypass testifies to everything, and an old incident counts as undated only if two testimonies have it.

**Cost.** A replica still parses each incident for a reader's first listing. It verifies and sends only the recent ones.

**Test.** `TestAShortPeriodIsReadWithoutOldOutages`, `TestAfterABypassAShortPeriodHasTheOldOutagesToo`, `TestAShortPeriodsDossierHasNoOldOutageAndALiarCannotMakeOneLookNew` and `TestALiarCannotMakeAnOldOutageLookNewToAShortPeriod`, in `internal/office/recount`.
