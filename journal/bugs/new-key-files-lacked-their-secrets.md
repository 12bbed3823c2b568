# A new key file missed a rotation, and `keys keep` misfiled the opening key

**Found by** an independent test of a deployed site.

**How it showed.** The operator's new file had only the dropped retention key. A mended checker's file gave no key for its replayers.

**Cause.** A rotation knew nothing of files that were not yet in place. `keys keep` ignored retention keys, and put an opening key only among the retired ones.

**Fix.** A rotation refuses while a newer file is waiting. `keys keep` copies retention keys, and fills an empty opening key.

**Cost.** An abandoned `NAME.next` must be deleted before a rotation.

**Test.** `TestARotationWaitsForAKeyFileThatIsNotYetInPlace`, `TestAMendedCheckersFileGivesItsReplayersAKey`.
