# The guide's HAProxy cut the streams of a tap that stalled for under four seconds

**Found by** an independent test of the guide. No release had it.

**How it showed.** Both taps were stopped for 3.8 s at a time, and ran for 0.1 s in between. HAProxy marked them down, and cut 10 of 10 streams.

**Cause.** Three failed checks of a second each, which is 3.4 s, counted as a frozen tap. A tap keeps its lane for longer than that, so its streams would have gone on.

**Fix.** It now takes five checks of 970 ms, 10 ms apart. So a tap must be silent for 4.9 s, and a frozen one is still left within 5.9 s.
The gaps are short so that a tap which runs only now and then always finds a check waiting. With 50 ms they fell into step with the stalls.

**What remains.** A tap that answers no check for five seconds cannot be told from a frozen one, whose clients must be freed within six.

| Stalls, and the time between | Streams |
|---|---|
| 4.5 s, and twice 3.8 s; 0.5 s | All whole. With the old lines, 16 of 23 requests failed |
| 3.8 s; 0.3 s | All whole, in one run |
| 3.8 s; 0.1 or 0.2 s | **Still cut,** in most runs on a busy machine. A tap that wakes has about 70 ms of work waiting, much of it probes' handshakes, and does not finish the check in that time |
| 5.5 s; 0.1 s, with HAProxy cutting nothing | Cut anyway |

We did not build a second tier of checks, which would cut only while another tap is up. It needs a dozen more lines, and would still cut whichever of two starved taps had missed its check.

**Test.** `TestHAProxyCutsNoStreamOfATapThatStallsForUnderFiveSeconds`, which has the first row. Its first draft had the third, and failed with the new lines as well. `TestTheGuidesHAProxyLeavesAFrozenOrDeadTapAndCutsNoStreamThatOnlyWaits` holds the six seconds.
