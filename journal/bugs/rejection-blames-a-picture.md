# Every rejection blamed a picture

**Found by** an independent test of clients and proxies.

**How it showed.** Claude Code took any `rejected_by_engine` for a bad picture, found none to leave out, and gave up.

**Cause.** The one message for a rejection said "could not process images".

**Fix.** It says so only of a request that has an image, and before any text. The tap knows both, so the operator gains no choice.

**Test.** `TestARejectionSpeaksOfImagesOnlyIfItsRequestHadOne`.
