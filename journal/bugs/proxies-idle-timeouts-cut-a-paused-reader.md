# The proxies that end TLS took a paused reader for idle

**Found by** an independent test of the fixes to closing.

**How it showed.** httpx paused for 200 s near the end of an answer of 9.7 MB, over HTTP/2. Behind the guide's nginx and Traefik it lost the last 600 kB. On the link itself, and behind HAProxy, it did not.

**Cause.** Once its kernel has the whole answer, nginx closes the connection after 75 s, and Traefik after 180. The client's next WINDOW_UPDATE then causes a reset.

**Fix.** Both examples keep an idle connection for an hour. That costs the proxy a socket for each idle client.

**Test.** `TestNoExampleClosesOnAReaderWhoseAnswerIsInTheKernel`.
