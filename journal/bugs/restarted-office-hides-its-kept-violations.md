# A restarted office did not show the violations on its own disk

**Found by** an independent test of the readers.

**How it showed.** The console was red. The replicas stopped, the office restarted, and the console was only unconfirmed.

**Cause.** What it had kept was used only for epochs that some replica listed.

**Fix.** If its first reading fails, it shows what it kept until one succeeds.

**Cost.** None.

**Test.** `TestAnOfficeThatRestartsWithoutTheReplicasShowsTheViolationsThatItKept`, in `test/offices`.
