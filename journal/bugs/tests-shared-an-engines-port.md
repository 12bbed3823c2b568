# Two tests could give their engines the same port

**Found by** a reading of the engines' tests, in search of the cause of a rare failure.

**How it showed.** It was not seen to. One of the two engines would fail to start, or a test would talk to the other's.

**Cause.** Each test took a random one of 4,000 ports on which nothing listened. But nothing listens while an engine loads, or after a test has killed it, and three packages run at once.

**Fix.** A test holds the UDP port of the same number until it ends, and takes no port for which it cannot.

**Cost.** None.

**Test.** `TestAPortIsNotOfferedAgainWhileItsServerIsDown`, in `test/support/enginetest`.
