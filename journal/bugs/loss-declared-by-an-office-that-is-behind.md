# An office that was behind ended the accord too early

**Found by** stopping one of two offices some epochs before the replicas lost their disks, on real processes.

**How it showed.** `loss declare` on its host signed an old root as the last, and said nothing of the other office. Only `loss resume` on the other's host refused, when other hosts might have switched.

**Fix.** `declare` asks each other office's console for the next epoch's checkpoint, and refuses if a majority of replicas signed one. A bare number would have let anybody on the path block the declaration. It names an office that does not answer, and goes on, since that one may be lost too.

**Test.** `TestAnOfficeThatIsBehindCannotDeclareALoss`.
