# A report dropped a witness's conflict while the office was paused

**Found by** an independent test of an inspector's work.

**How it showed.** `tapseal report` exited with 0, and had no word of witnesses.

**Cause.** No answer counted as no conflict.

**Fix.** The report names each office that could not be asked. `export` and the text of `standing`, which never asked, now say the same.

**Cost.** They too wait up to 3 s for an office that hangs.

**Test.** `TestStatusTheReportAndTheWebhookTellOfAWitnessThatHasSeenAnotherHistory`. The first check's witness claimed a later epoch from the start, which [now holds up the first seal](second-root-beside-cut-off-checkers.md). So it was repeated with a witness that comes up six seconds later.
