# A crash behind a proxy with default settings looked like a bypass

**Found by** running HAProxy and nginx at one link's address, in front of another tap, and killing or pausing that tap.

**How it showed.** Coverage was unconfirmed for "what may be model output, with no valid receipt", and the link's gap was never found to be an outage. With HAProxy, which kept `Host` as the guide asked, coverage held at f980cadb.

**Cause.** The tap [signed the proxy's connection](../probes.md), and so left out the interim receipts unless a header spoke of a proxy. Neither program adds one by default. And nginx passes a stream on in blocks, so a tap that hung left text whose receipt was still in the proxy.

**Fix.** A stream also gets interim receipts if its `Host` is another tap's link, or if its client offered no ALPN and the link is not the socket's own address. Two more headers count as a proxy's. Streams have `X-Accel-Buffering: no`.

Interim receipts for everybody would need no such signs, but would triple the bytes of every stream. Probes cannot ask for them, since a front could then pick probes out.

A proxy with none of these signs cannot be told from a client: one that is set to offer ALPN, or that intercepts the tap's own IP address. No checker can excuse the cut afterwards, since a bypass can send the same bytes and kill the tap. But a checker sees the proxy, because an answer comes over TLS on a connection that no tap has signed. It attests that in the ledger, as it does a profile, and all the tap's streams then get interim receipts, for good. That excuses nothing, so a cheat gains nothing.

At first this took two checkers, and the tap's statement about another connection. That missed a proxy on one checker's path, and one that drops the statement or reuses its connections. The cost is that one lying checker can triple the bytes of a link's streams. No design can cover the moment between the first probe through a new proxy and the tap's hearing of it, which is about a second.

**Test.** `TestACrashBehindAProxyBreaksNoProbe`, in `test/coverage`, and `TestAStreamIsUnsignedIfItMayHavePassedAProxyThatDoesNotSaySo`, in `core/api`.
