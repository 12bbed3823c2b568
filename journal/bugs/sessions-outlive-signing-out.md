# Sessions outlived signing out

**Found by** an independent test of the guards.

**How it showed.** An ended session opened the register, a restarted register, and an office on an old or empty disk.

**Cause.** A cookie was valid unless a file said that it had ended.

**Fix.** A cookie is random, and valid only while the process that made it remembers it. A list of live sessions on disk would still have come back with a backup.

**Cost.** A restart signs everybody out. The tests that expected a session to survive one now expect that it does not.

**Test.** `TestASessionOpensNoOtherProcessWithTheSameTokenAndKey`.
