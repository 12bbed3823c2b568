# No probe could have a field that the accord drops, or a query

**Found by** an independent test of the standing.

**How it showed.** A `--probes` file with either ended all three checkers. A front could bypass just the customers who sent one: 207 of 440 answers, with the grade `passed`.

**Cause.** The checker parsed its file without the accord's rules for fields, and wanted the exact path. It also called any response dark if its own request did not parse.

**Fix.** A line need only be well formed. Whether taps take it is decided at each probe, by the terms in force, and a line that they refuse is sent as a [stray](../strays.md). A response is judged without parsing the request.

**Test.** `TestAFilesLinesThatTapsRefuseAreLoadedAndNeverCounted` and `TestAFrontCannotServeWhatOrdinaryProbesNeverAskFor`.
