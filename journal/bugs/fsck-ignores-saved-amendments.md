# `fsck` called a sound folder damaged after a tap's key was replaced

**Found by** an independent test of the parties' tools.

**How it showed.** With the first `accord.toml`, it said that a head lacked a valid signature.

**Cause.** A node adds the amendments that its folder has saved, and `fsck` did not.

**Fix.** It does.

**Cost.** None.

**Test.** `TestFsckKnowsTheAmendmentsThatAFolderHasSaved`, in `test/deploy`.
