# Each amendment cost in proportion to all before it (open in part)

**Found by** an independent test of a deployed site.

**How it showed.** The 140th took twice the processor time of the first, summed over nodes and commands.

**Cause.** Nodes encoded every earlier amendment again, to save it or to compare it. Commands searched them all with patterns, and checked unchanged nodes. Checkers derived their keys again for each.

**Fix.** An accord keeps its amendment's encoding, and only what is new is compared or checked.

**Cost.** A command still verifies two signatures for each amendment, and a node still rewrites its file. Appending to that could leave it torn. So the cost still doubles, by the 380th in one run on shared cores.

**Test.** `TestSavingAnAmendmentEncodesNoEarlierOneAgain`. `TestSavingAnAmendmentCostsTheSameAfterManyOthers` is expected to fail.
