# An upgrade hid every closed epoch, and then crashed the replicas

**Found by** an independent test of upgrades.

**How it showed.** After a rolling upgrade from 907088f6, no earlier epoch could be exported, and replicas panicked when they were asked for the list of epochs. Replicas of the two builds archived nothing together.

**Cause.** The key of an archived epoch was shortened, with no new version of the data format or of the protocol.

**Fix.** A replica decodes each saved fact at its start, and refuses the folder, unchanged, if one is not under the key where it would look for it. A folder is marked with the new format only after those checks. The protocol between nodes is now version 2. Real files of three earlier commits are in `test/deploy/testdata/earlier`. The check that found this read the old cluster with the new command line, which is now refused, so it was repeated with the old one for its set-up, and holds.

**Cost.** Nodes of protocol 1 are refused, so this upgrade needs all nodes stopped at once. A start decodes every fact twice.

**Test.** `TestAReplicasFolderWithLongKeysIsRefusedAndLeftAlone` and `TestTheFilesOfDataFormat1StillMeanTheSame`, in `test/deploy`.
