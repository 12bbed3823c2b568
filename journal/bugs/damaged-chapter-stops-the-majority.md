# One damaged chapter cost three running replicas their majority

**Found by** an independent test of the replicas.

**How it showed.** With one replica dead, another lost a chapter's file that a late report had changed. It never mended, and a third could no longer copy from it, so the audit stopped.

**Cause.** Mending wanted all three others unless the reports were unchanged. Copying took nothing from a source until its chapters were copied, and getting past a lost one wanted all three others too.

**Fix.** A chapter that is whole may be mended from so many replicas that every majority includes one, once the rest have failed to answer. A replica that has the chapter itself takes what the source still has of it, and asks nobody else.

**Cost.** If one of those two lies, and the other missed a late report, the report is lacking until the absent replica returns.

**Test.** `TestADamagedChapterCostsThreeReplicasNoMajority`.
