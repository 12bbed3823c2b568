# A lying replica could name a lost chapter's file

**Cause.** A new disk takes a lost chapter's note from two replicas that agree. They did not have to agree on the hash
of its reports, which names the file and is in its checksums. So a liar could keep that disk from reading a backup.

**Fix.** Two notes that are wholly alike come first.

Honest notes differ if only some replicas had filed a late report, so the hash may still be the liar's. That no longer
matters, since [a backup is read under any name](backup-of-a-chapter-ignored.md).

**Test.** `TestALiarCannotNameALostChaptersFile`.
