# With one of four replicas dead, a liar can end any lane

**Found by** reading the journal's own list of what was left.

**How it showed.** On the fake clock, one replica was killed and another stopped answering the tap. The lane was fenced, which counts as a restart.

**Cause.** With one dead, every commit needs the liar. A tap that cannot reach a majority falls silent, and a lane that a majority finds silent is ended.

**Fix.** None is possible. The two honest replicas and the tap see the same whether the third is lying, or the operator has cut the tap off from it. In the second case the gap must count, or an operator could stop its own tap for free. We weighed having the tap disbelieve one replica's word of a fence for longer. The liar would then only have to say nothing. The ninth promise allows for no second fault.

**Cost.** The restarts can leave coverage unconfirmed. No receipt is lost, and nobody is convicted.

**Test.** `TestWithOneReplicaDeadAnotherCanEndALaneButLoseNoneOfIt`, in `test/restarts`.
