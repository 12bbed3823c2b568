# A lying replica could name a lost chapter's file

**Cause.** A new disk takes a lost chapter's note from two replicas that agree. They did not have to agree on the hash
of its reports, which names the file and is in its checksums. So a liar could keep that disk from reading a backup.

**Fix.** Two notes that are wholly alike come first.

**Still open.** Honest notes differ if only some replicas had filed a late report, and then nothing shows which hash is
true. The same goes if only one honest replica gives a note. Refusing would keep every new disk out for good, so the
hash may then be the liar's. A replica that kept its disk still reads its own backup, and the others copy from it.
Reading a backup under any name was not built: an older version, which lacks a report, would pass for the chapter.

**Test.** `TestALiarCannotNameALostChaptersFile`, whose second case is expected to fail.
