# Replicas that restart before a lane is fenced understate its gap (open)

**Found by** an independent test of the fix for [restarts that hid delays](restarts-hide-delays.md). The bug is older than that fix.

**How it showed.** With a `silence` of 20 s, a tap was down for 8 s, and replicas restarted in turn meanwhile. The finding gave only the time since. In some runs there was none for going over a budget of 5 s.

**Cause.** A replica that starts reports a short silence for every lane. Two such reports pass for the tap's being heard, so every observer counts from zero again. That fix guards only lanes that are fenced or have a successor, and saves only their counts.

**Fix.** None yet. A replica could say that it has not heard a lane since its start, and an observer could save the count of any silent lane.

**Cost.** A finding is short or absent. The time that coverage counts as unrecorded stays right.

**Test.** `TestAGapKeepsItsLengthIfReplicasRestartBeforeItsFence`, in `test/restarts`, which is expected to fail.
