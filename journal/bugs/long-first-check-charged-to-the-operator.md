# Refusals during a gateway's first check counted against the operator

**Found by** a test of checks that outlast `--engine-timeout`.

**How it showed.** A gateway started while other gateways' clients kept its server busy. After 20 s it took requests, and gave 503 until the server had passed its check. After a gap in the polls, as long a check gave only 429.

**Cause.** A server counted as down by the operator's fault until its first check had ended.

**Fix.** It starts out excused, like a server that is slow or is being restarted. A wrong answer ends that at once.

**Cost.** None. An operator could already give 429 to any request.

**Test.** `TestACheckThatOutlastsTheTimeoutCountsNothingAgainstTheOperator`, in `internal/engine`.
