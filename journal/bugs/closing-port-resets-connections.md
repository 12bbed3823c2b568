# A draining tap reset the connections that came as its port closed

**Found by** reading, while a failure behind nginx was wrongly put down to it.

**How it showed.** With connections waiting to be accepted, all eight were reset. A balancer tries its next server after a refusal, but not after a reset.

**Cause.** Closing a listener resets whatever the kernel has accepted for it.

**Fix.** A socket filter first drops new SYNs, and the port closes once its queue is empty. A client that comes in that quarter of a second asks again a second later, and is refused.

**Test.** `TestAClosingPortResetsNoConnection`.
