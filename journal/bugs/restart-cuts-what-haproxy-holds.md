# An orderly restart cut the downloads that HAProxy still held

**Found by** an independent test of clients and proxies, and by an independent check of recorded histories.

**How it showed.** Answers of 7 to 10 MB, read at 2 Mbit/s, broke off 1 to 3 MB short, with no error event.

**Cause.** Over HTTP/1.1 an answer counted as delivered once a kernel had it. The tap exited, HAProxy's check failed, and HAProxy dropped what it had not passed on.

**Fix.** In both protocols, a drain waits [until the client confirms the answer](../closing.md#when-has-an-answer-arrived).

**Test.** `TestADrainWaitsForAnAnswerThatABalancerMayHold`.
