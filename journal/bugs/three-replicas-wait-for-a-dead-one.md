# Three sound replicas waited for a dead one

**Found by** an independent test of the documented limits.

**How it showed.** All four replicas were stopped, and three started again. Nothing was served until the fourth came, although every other node had kept running.

**Cause.** A starting replica could trust only running replicas, or all the others.

**Fix.** After 5 s it also tries two sources that are starting, if no disk shows a loss. It copies from them, and becomes ready only if every tap, office and checker has kept running and knows of no record, seal or amendment that it lacks. Otherwise it waits as before, and marks nothing as rolled back, since the fourth may have it.

**Cost.** Two old copies can pass unnoticed if no tap committed, and nothing was sealed or settled, after they were made. Other facts of that time are then missing until the fourth returns, and a slot of that time can be decided again.

[A later fix](three-replicas-wait-behind-fences.md) narrows that, and also lets them start if every lane was fenced.

**Test.** `TestThreeReplicasGoOnWithoutTheFourthIfTheOtherNodesVouchForThem`, and `TestThreeOldCopiesWaitForTheFourthReplica`.
