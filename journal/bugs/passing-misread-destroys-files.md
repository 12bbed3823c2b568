# Storage that misread for a moment made a replica destroy sound files

**Found by** reading the journal's own limits.

**How it showed.** In a test, files read as zeros or as missing during one start. The replica deleted its bundles, and wrote an empty snapshot over the true one. Shared storage could do that to every replica at once.

**Cause.** Wrong bytes counted as proof of a loss, and a lost file was deleted or overwritten.

**Fix.** Such a file is renamed to `NAME.damaged`. A pack is listed again as soon as it reads as sound. The replica's other files can be put back by hand, and no tile is deleted until it has caught up.

**Cost.** Damaged files take room: packs until their epoch is archived, the rest until somebody deletes them.

**Test.** `TestAPackThatOnlyReadAsCorruptComesBack` in `internal/replica/lanes/blob`, and `TestFilesThatOnlyReadAsDamagedCanBePutBack` in `test/replicas`.
