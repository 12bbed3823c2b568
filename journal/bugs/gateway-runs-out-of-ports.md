# A gateway behind a router ran out of ports

**Found by** a test of other projects' bug reports, with a hundredth of Linux's ports and a hundredth of a gateway's load. The full size was not run.

**How it showed.** From about 20 s on, three quarters of the requests got 429, with "cannot assign requested address" in the gateway's log.

**Cause.** Each request has a new connection, and the gateway often closed it first. That holds its port for a minute. The gateway then took the failed connection for a dead engine.

**Fix.** The gateway ends each connection with a reset, which holds no port. A lack of ports is overload, and is not counted as the server's time down.

| Other option | Why not |
|---|---|
| Keep connections open | A server may close an idle one just as a request goes out. We may not send that again, since it could be what killed the server |
| Wait for the server to close first | It needs a timer, and a stream that its client has left would still hold a port |

**Cost.** A proxy may log a reset where it logged a close.

**Test.** `TestARequestHoldsNoPortOnceItHasEnded` and `TestALackOfPortsIsOverloadAndNotADeadEngine`.
