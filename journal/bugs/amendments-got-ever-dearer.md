# Each amendment cost in proportion to all before it (open in part)

**Found by** an independent test of a deployed site.

**How it showed.** The 140th took twice the processor time of the first, summed over nodes and commands.

**Cause.** Nodes encoded every earlier amendment again, to save it or to compare it. Commands searched them all with patterns, and checked unchanged nodes. Checkers derived their keys again for each.

**Fix.** An accord keeps its amendment's encoding, and only what is new is compared or checked.

**Cost.** A command still verifies two signatures for each amendment, and a node still rewrites its file. Appending to that could leave it torn. So the cost still doubles, by the 380th in one run on shared cores.

**What is left.** These are from a deployed site at about 320 amendments, on shared cores. The 300th took 1.2 s of processor time in all, and the 120th 0.7 s.

| What grows | Measured | What would remove it |
|---|---|---|
| Each command loads the accord | 66 ms, over half of it for signatures | Trusting a cache of what was verified |
| Each node saves the accord | 5 ms | Appending, with a reader that bears a torn end |
| A replica decodes each certificate, for each caller | 13% of its time | A cache of the certified accord |

None was built. The largest would make an unsigned file decide the terms, and without it the cost still grows.

**Test.** `TestSavingAnAmendmentEncodesNoEarlierOneAgain`. `TestSavingAnAmendmentCostsTheSameAfterManyOthers` is expected to fail.
