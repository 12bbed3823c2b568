# On the default ring, twins were written but never read

**Found by** an independent test of the vaults.

**How it showed.** Two vaults froze, the gateway restarted, and two other vaults lost their disks. All 40 reveals were missed, while every vault said that it could bear three more losses.

**Cause.** The fix for [two lost disks](two-lost-disks-destroyed-text.md) made rings of six to nine write twins. Readers had their own copy of the old condition, and did not look for them. Nor did a dead gateway's twins get their end marks.

**Fix.** Writers and readers ask one function.

**Cost.** A read that fails, or takes over 100 ms, makes a second search.

**Test.** `TestAWriteBesideTwoFrozenVaultsBearsTwoLostDisks`, with six to ten vaults.
