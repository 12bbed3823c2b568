# After a redirect, `openai` sent the prompt again and hid the failed check

**Found by** an independent test of the clients.

**How it showed.** After a 307, or an answer under 203 with no receipt, Go and JavaScript sent the prompt a second time, and the program saw no error.

**Cause.** The wrapper failed the call itself, which libraries take for a network error.

**Fix.** Such a response becomes a 200 whose body fails, like any other failed check.

**Cost.** None.

**Test.** `TestNoUnverifiedByteReachesTheApplication`, whose drivers now count a failure of the call itself as the wrong failure.
