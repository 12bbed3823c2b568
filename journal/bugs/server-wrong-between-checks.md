# A server that is wrong only where no check looks gives mismatches

The mismatch is true, so this is now among [the limits](../../docs/limits.md#answers).

**Found by** the engines' soak, and admitted in the limits since.

**How it showed.** An honest operator's server gives the known answers, and another answer that the declared engine would not. It may differ only in rare batches, or a load balancer may have changed it a moment ago.

**Cause.** The answer really is not the declared engine's. A cheat's would be the same bytes, so no checker may excuse it. Only the gateway could hold it back, and it has nothing to go by but other requests.

| Option | Why not |
|---|---|
| A known answer after every answer | A load balancer can send the two to different servers, and a rare batch spoils only the one |
| Compute every answer again alone before it is released | That is a server with batches of one, at twice the cost and with no streaming. An operator can run the cheaper of the two today |
| Compare with a tolerance | It would pass weights that are changed a little |

**Fix.** Partial. Nodes now catch [servers that differ in most batches](server-right-only-while-idle.md), and [changes of weights](weights-changed-under-a-gateway.md). A profile now also [states the checksum](checksum-was-not-in-the-profile.md) that our builds name. We give up on the rest.

**Cost.** None beyond those entries'.

**Test.** `TestAServerThatIsWrongOnlyWhereNoCheckLooksMismatchesOnlyThere`. It replaces a test of the same server that demanded the impossible, and checks that the wrong answer mismatches while a right one matches.
