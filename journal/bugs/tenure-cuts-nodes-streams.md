# The end of a tenure cut the streams of Node's HTTP/2 client

**Found by** an independent test of real clients. No release had it.

**How it showed.** undici 6 and 7, with `allowH2`, lost a request every few minutes on a sound tap. When the replicas paused for 4 s, they lost every open stream.

**Cause.** They destroy their socket at any GOAWAY, and only Python's client was spared.

**Fix.** [Node's client is known by its settings](../balancers.md#nodes-client). It is sent away only by a drain, or while it is idle and being refused.

**Test.** `TestAClientThatDropsItsStreamsAtAGoAwayIsSentNoneWhileItIsServed` and `TestNodesClientIsNotSentAwayWhileAnAnswerWaits`.
