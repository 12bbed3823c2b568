# Strangers wrote to the office's log, and not in JSON

**Found by** an independent test of the guards.

**How it showed.** 200 odd handshakes added 30 MB.

**Cause.** The HTTP server logged by itself.

**Fix.** Its errors go through the node's logger, shortened and rationed.

**Cost.** None.

**Test.** `TestStrangersWriteLittleToTheLogAndOnlyJSON`.
