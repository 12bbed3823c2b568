# The office was said to have evidence that nobody had

**Found by.** An independent test of the inspectors' tools.

**How it showed.** After the replicas' disks were lost, `loss declare` said that the evidence of 30 violations stayed in the office's folder. No file there proved one.

**Cause.** Without `--archive`, the console verified each bundle, and kept only its counts.

**Fix.** The office keeps each violation's bundle or finding. `loss declare` verifies those files, and says how many violations they prove. See [one judgement](../one-judgement.md).

**Test.** `TestTheOfficeKeepsTheEvidenceOfEachViolationWithNoArchive`, in `test/standing`.
