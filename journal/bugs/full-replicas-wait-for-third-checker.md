# Full replicas stopped the service until the third checker returned

**Found by** an independent test of the known limits.

**How it showed.** One checker was down, and one epoch's openings did not fit on the replicas' disks. Challenges stayed pending, and links gave 503, for as long as anybody watched.

**Cause.** A full replica deleted an opening only once all three checkers had voted on it. The grace for the third begins only when the whole epoch has verdicts, which needed the room.

**Fix.** A full replica also deletes an opening whose challenges have had verdicts for 10 s, or for the grace if that is shorter. It then calls no checker absent from that epoch.

The test for that found a second way to stay stuck. A tap offers its openings together, and they were refused together for ever if the room was enough only for some. A full replica now takes them one at a time.

**Cost.** On full disks, a checker that is over 10 s behind the others loses its votes on those openings.

**Test.** `TestAnEpochThatDoesNotFitIsAuditedWithOneCheckerDown`.
