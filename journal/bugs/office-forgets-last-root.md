# An office that was once started with a wrong accord forgot its last accepted root

**Found by** an independent test of upgrades.

**How it showed.** With the replicas' history lost, `loss declare` then signed epoch 0 in place of 3.

**Cause.** An intact file of another accord was taken for a damaged one, and set aside.

**Fix.** The office refuses to start on it, and leaves it alone.

**Cost.** None.

**Test.** `TestAnOfficeWithAnotherAccordLeavesTheLastRootAlone`.
