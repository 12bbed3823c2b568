# A proxy's timeout told the client that its request was bad

**Found by** reading the adapter, in an independent test of the engines.

**How it showed.** A request that waited in an engine's queue for longer than a proxy allowed got 400, `rejected_by_engine`.

**Cause.** A 504 was a failure like any other, and those are blamed on the input if the server then gives the known answers.

**Fix.** A 504 counts as a timeout, and so gives 429.

**Cost.** None.

**Test.** `TestAFailureIsTheOperatorsOnlyIfClientsCannotExplainIt`.
