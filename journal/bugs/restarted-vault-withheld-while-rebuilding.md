# A restarted vault confirmed nothing until it had rebuilt its whole backlog

**Found by** an independent attack on [the fix for late disks](late-disk-loses-new-answers.md), which caused it.

**How it showed.** Two vaults died, and one that had long been down was started. Requests were refused for 20 s, where it had been 0.3 s.

**Cause.** The vault waited for the end of its first round of repair.

**Fix.** It waits only for the round's first batch. Requests were then refused for 0.9 s.

**Cost.** None.

**Test.** `TestAVaultWithABacklogConfirmsWritesSoonAfterItsStart`.
