# `fsck` took damage for a torn write

**Found by** three independent tests, of the vaults and of the operator's tools.

**How it showed.** `fsck` passed noise among the confirmed shards of a reused file, after a kill or a power cut. It also passed a zeroed sector in a stopped tap's `unsealed`, and in the office's log of roots.

**Cause.** A crash can leave each of those in a last write, and nothing said where that write began. A vault's tally was only a count, so later shards made up for lost ones.

**Fix.** A hole is damage wherever something shows that the write had ended.

| File | What shows it |
|---|---|
| A vault's, after a kill | The tally's shards must all come before the first hole. The vault's next start counts that damage too |
| A vault's masked file, from level 2 | Each write begins with a mark of 8 bytes, so all before the last mark was synced |
| A tap's records | A tap that stops syncs them, and writes a mark after them |
| The log of roots | More than one root follows those that are listed |

**What is left.** After a power cut, a vault's file that has no marks is judged as before. So are zeros in the records of a tap that did not stop cleanly. Marks in every write would mend both, but would make a quiet vault's tiny shards larger, and need a new format on the taps.

**Test.** `TestDamageBeforeAReusedFilesLastWriteIsFoundAfterACrash`, `TestFsckTellsATapsTornWriteFromDamage` and `TestFsckFindsAZeroedSectorInALogOfRoots`.
