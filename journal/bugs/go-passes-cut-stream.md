# The Go verifier passed a cut stream as if it had ended

**Found by** an independent test of the clients.

**How it showed.** A proxy cut a stream after a receipt, and added the tap's error event with one newline in place of two. The library dropped that event, so the program got a quarter of the answer and no error.

**Cause.** Any prefix of the tap's bytes passed, even one that ended within an event.

**Fix.** The transport demands that whatever it releases of a stream ends with a blank line, as the other two packages did.

**Cost.** None.

**Test.** `TestNoUnverifiedByteReachesTheApplication`, with "an error event that readers would drop".
