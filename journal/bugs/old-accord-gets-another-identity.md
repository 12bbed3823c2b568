# An earlier accord silently got another identity

**Found by** an independent test of upgrades.

**How it showed.** A file of a56e1b80 passed `accord check`, with another identity. True bundles and receipts failed under it, and a vault advised emptying its folder.

**Cause.** Each node's party was added to the hashed terms, and the file's version stayed 3.

**Fix.** Files that were written since must keep their identity, so the version cannot tell the two apart. The field can: every file now states each party, if only as empty, and one that states none is refused. The error gives the identity, and the line to add if that is the right one.

**Cost.** An accord of 8404ab6a in which no node has a party needs that line.

**Test.** `TestAnAccordFromBeforeNodesHadPartiesIsRefused`, in `test/deploy`.
