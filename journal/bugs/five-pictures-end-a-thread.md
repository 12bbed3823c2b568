# Five pictures ended a Codex thread

**Found by** an independent run of real clients.

**How it showed.** Codex looked at pictures of 1.4 MB. The fifth took the body over 8 MiB, with 7% of the context used, and every later turn got 413.

**Cause.** No accord could allow more. Codex retries a 413, and its `/compact` sends the same oversized history.

**Fix.** [Bodies of 32 MiB](../large-bodies.md), which an amendment can raise to 64. Beyond the limit Codex gets `context_length_exceeded`, on which `/compact` leaves out the oldest items until the rest fit.

**Test.** `TestAnAmendmentRaisesMaxBodyOnARunningLink`, `TestCodexLooksAtTwelvePicturesOf2MB` and `TestCodexCompactsAThreadThatHasOutgrownMaxBody`.
