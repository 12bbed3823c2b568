# A damaged `amended.toml` was never mended

**Found by** the soak with amendments, in its closing `fsck`.

**How it showed.** `fsck` called the file damaged, and said that a start would repair it. It stayed damaged. Nothing was lost, since the file is only a cache.

**Cause.** A node wrote it only when it learnt an amendment. One whose accord.toml had them all learnt none.

**Fix.** Each start writes the file again, if there is one, unless it cannot be read or has later amendments. Checking it first would verify every amendment's signatures.

**Test.** `TestADamagedSaveIsMendedAtTheNextStart` failed without it.
