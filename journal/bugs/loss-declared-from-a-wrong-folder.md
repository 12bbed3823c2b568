# `loss declare` with a wrong folder signed that the office had accepted nothing

**Found by** an independent test of the operator's tools.

**How it showed.** With a mistyped `--data`, it signed epoch 0 although the office had accepted epoch 3. The successor would never name the old history's last root.

**Cause.** A missing file was taken for an office that had accepted nothing.

**Fix.** It refuses unless it finds an accepted root, or is given `--nothing-accepted`.

**Cost.** An office that has lost its own disk must give that flag.

**Test.** `TestASuccessorReplacesReplicasThatHaveLostTheirKeys`.
