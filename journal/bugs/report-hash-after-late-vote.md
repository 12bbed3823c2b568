# After a late vote, no bundle on offer had the report's SHA-256

**Found by** an independent test of the office.

**How it showed.** With one slow checker, `export`, the console and the archive gave up to three different files for an epoch, and none had the hash that the report lists.

**Cause.** Each replica added the late vote to the archived bundle, and signed it anew.

**Fix.** Whatever is handed over or kept is the archived bundle, byte for byte. A test of this fix found that `export --saved` had been left out, and it now does the same. Counts and pages still include late votes.

**Cost.** An exported bundle lacks a third vote that came too late. The request for a bundle has a new field.

**Test.** `TestAVoteThatComesTooLateForTheArchiveChangesNoBundle`.
