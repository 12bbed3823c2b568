# The check for a sliding window refused a sound server behind a proxy

**Found by** a rerun of the independent tests of verdicts.

**How it showed.** No gateway or replayer became ready. Each said "it cannot go back by one token".

**Cause.** The proxy drops headers, so our build counted as another, and [had to repeat a prompt](old-llama-server-with-a-window.md). The proxy also stores answers. All 16 requests had the same bytes, so each got the first one's count.

**Fix.** Each of those requests names another `user`.

**Cost.** None.

**Test.** `TestAProxyThatRepeatsStoredAnswersIsNotTakenForAWindow`.
