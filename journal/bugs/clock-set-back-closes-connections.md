# A wall clock that is set back closes healthy connections (open)

**Found by** looking for why `TestSixtyFourTapsWithWildClocksSealLikeAnyOthers` fails on some machines.

**How it showed.** That test has two causes of failure.

The first is a shortage of processors. It runs 85 processes under load. On four cores it used them all, and stalled with true clocks just as with wild ones. With 32 taps it still used three and a half, and served every request, but epochs ran late. On the fake clock, 64 taps seal on time.

With 24 taps, one epoch of 25 was still late by just over a second, and a replica had logged that a ping to a healthy peer went unanswered. That this made the epoch late is an inference. With one tap and no load, wild clocks close a connection within half a minute, and true ones do not.

**Cause.** gRPC's keepalive notes each read by the wall clock, and takes only a later time for a sign of life. Once the clock has gone back, nothing counts, and it closes the connection 15 s later. The calls on it fail. If one was part of a seal, that is tried again, or another replica takes over a second later. By its code, a step at the wrong moment can also put off its next ping by as long as the step.

**Fix.** None yet. gRPC has no setting for this. Its timeout could be turned off, and each socket watched by the monotonic clock instead. That touches every connection, the quotas and the tap's box, and we did not try it, for lack of time to test it. The test of 64 taps is unchanged, and can still fail in this way.

**Cost.** Time only. Lanes and frames travel on streams with heartbeats of their own.

**Test.** `TestAClockThatIsSetBackClosesNoHealthyConnection`, in `test/replicas`, is a long test that is expected to fail. `TestSixtyFourTapsWithWildClocksSealOnTimeOnTheFakeClock` is beside it.
