# The server broke rules of HTTP

**How it showed.** `HEAD` got 405, no 405 had `Allow`, a bad `Host` got 200, and unknown codings got 400. Open connections began answers until a drain cut them.

**Cause.** The server is our own, and had only what common clients use.

**Fix.** Each now follows RFC 9110, 9112 or 9113. [Draining took two tries](../agents.md#draining).

**Test.** `TestTheServersOwnResponsesAreAsHTTPDemands`, `TestADrainingServerFailsHealthThenSendsClientsAwayAndFinishesItsAnswers`.
