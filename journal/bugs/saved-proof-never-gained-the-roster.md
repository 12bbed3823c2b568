# A proof from a site's own console never gained the roster

**Found by** an independent test of the clients.

**How it showed.** Offline, under the roster's identity, it was `unproven`, and the advice to run `--save` did not help. The command also called the start of a stream `sealed`, and said no more.

**Cause.** A line that had a proof was never saved again.

**Fix.** `--save` adds the roster to it. A line whose receipt is not the last says so.

**Cost.** None.

**Test.** `TestAProofFromASitesOwnConsoleGainsTheRoster`, `TestAStreamThatWasSavedInPartIsSaidToBe`.
