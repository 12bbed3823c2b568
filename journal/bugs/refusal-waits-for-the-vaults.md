# A request that comes as the vaults fail is refused late (open)

**Found by** the gate, once, under the race detector.

**How it showed.** Three of nine vaults were killed, and a stream was asked for in the same instant. It got two keep-alives, no text, and an error event after 30 s.

**Cause,** by reading. The gateway took it a millisecond before it noticed. It then waited out the outage like an answer that had begun. Taps refuse such latecomers only when the replicas fail.

**Fix.** None has been tried.

**Test.** `TestWithTooFewVaultsRequestsAreRefused` marks exactly that response, to its first request, as a known bug.
