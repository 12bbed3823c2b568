# Replicas that restart before a lane is fenced understated its gap

**Found by** an independent test of the fix for [restarts that hid delays](restarts-hide-delays.md). The bug is older than that fix.

**How it showed.** With a `silence` of 20 s, a tap was down for 8 s, and replicas restarted in turn meanwhile. The finding gave only the time since. In some runs there was none for going over a budget of 5 s.

**Cause.** A replica that starts reports a short silence for every lane. Two such reports pass for the tap's being heard, so every observer counts from zero again. That fix guards only lanes that are fenced or have a successor, and saves only their counts.

**Fix.** A replica says that it has not heard a lane since it began to listen, and observers take that as no news of the tap. Fences still go by the shortest silence that is sure. An observer saves the count of any silent lane. After a restart it drops that count if the others have heard the tap since.

**Cost.** A new field in the lanes' protocol. A replica still charges nobody for the seconds in which it was down itself.

**Test.** `TestAGapKeepsItsLengthIfReplicasRestartBeforeItsFence`, in `test/restarts`, and `TestASavedSilenceIsNotAddedToALaterGap`, in `internal/replica/rules`.
