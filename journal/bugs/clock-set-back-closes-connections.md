# A wall clock that is set back closed healthy connections

**Found by** looking for why `TestSixtyFourTapsWithWildClocksSealLikeAnyOthers` fails on some machines.

**How it showed.** That test has two causes of failure.

The first is a shortage of processors. It runs 85 processes under load. On four cores it used them all, and stalled with true clocks just as with wild ones. With 32 taps it still used three and a half, and served every request, but epochs ran late. On the fake clock, 64 taps seal on time.

With 24 taps, one epoch of 25 was still late by just over a second, and a replica had logged that a ping to a healthy peer went unanswered. That this made the epoch late is an inference. With one tap and no load, wild clocks close a connection within half a minute, and true ones do not.

**Cause.** gRPC's keepalive notes each read by the wall clock, and takes only a later time for a sign of life. Once the clock has gone back, nothing counts, and it closes the connection 15 s later. The calls on it fail. If one was part of a seal, that is tried again, or another replica takes over a second later. By its code, a step at the wrong moment can also put off its next ping by as long as the step.

**Fix.** gRPC's keepalive never fires now. A client makes a call every five seconds, to a method that no server has, so both ends have something to read. Each end closes a connection from which it has read nothing for 15 s, counted by the monotonic clock. TCP still waits only five seconds for an acknowledgement.

**Cost.** That small call on each connection, and 70 lines in the tap. The test of 64 taps still needs enough processors.

**Test.** `TestAClockThatIsSetBackClosesNoHealthyConnection`, a long test in `test/replicas`, and `TestAGRPCConnectionIsClosedIfItIsSilentButNotIfItIsIdle`, in `core/rpc`.
