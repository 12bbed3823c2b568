# Before the first seal, the office's word does not count at a cold start (open)

**Found by** an independent test of the fix for [checkers that had lost their disks](wiped-checkers-vouch-for-old-copies.md), which caused it.

**How it showed.** In epoch 1, with two checkers down, the replicas restarted together on their own disks. The office and the third checker kept running, which the guide says is enough. The replicas waited until a second checker started.

**Cause.** Only a checker can say that it remembers a ledger with no seal. The office's empty reminder counts as that of a lost disk.

**Fix.** None yet. The office could save and send `saw_no_seal` too.

**Cost.** The service stops until a second checker starts. It takes two checkers down in an accord's first epoch.

**Test.** `TestTheOfficeAndOneCheckerEndAColdStartInTheFirstEpoch`, in `test/replicas`, which is expected to fail.
