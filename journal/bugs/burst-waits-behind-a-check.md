# A burst's finished answers waited for the whole queue

**Found by** an independent test of clients.

**How it showed.** With 40 requests or more at once on llama.cpp, answers were held for up to a minute.

**Cause.** One poll was late, so the server might have been restarted. Answers then wait for a check, which queued behind the burst.

**Fix.** Our build names its start in every response. If that has not changed since a check passed, no answer waits. Of 50 real requests beside a late poll, 42 ended in the first ten seconds, against 4, in one run each.

**Cost.** None. Other builds, and several servers behind one URL, still wait. So does a request that has yet to be sent, since the server may be frozen.

**Test.** `TestALatePollHoldsUpAnswersOnlyIfTheServerHasRestarted`.
