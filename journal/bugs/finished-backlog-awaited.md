# A replica waited a minute for a backlog that was done

**Found by** reading, and shown on the fake clock with one replica silent.

**Cause.** A replica that has a backlog's certificates cosigns it no more. With that one refusing and another silent, the asker had neither a majority nor a failure. It certified no times until its round ran out.

**Fix.** It stops asking as soon as it has copied the certificates.

**Test.** `TestNoReplicaWaitsForTheCosignaturesOfABacklogThatIsDone`. `TestALiarGivesNoEpochOfABacklogTwoTimesheets` tells every kind of lie in that call, and found nothing more.
