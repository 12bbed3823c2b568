# Before the first seal, the office's word did not count at a cold start

**Found by** an independent test of the fix for [checkers that had lost their disks](wiped-checkers-vouch-for-old-copies.md), which caused it.

**How it showed.** In epoch 1, with two checkers down, the replicas restarted together on their own disks. The office and the third checker kept running, which the guide says is enough. The replicas waited until a second checker started.

**Cause.** Only a checker could say that it remembers a ledger with no seal. The office's empty reminder counted as that of a lost disk.

**Fix.** Once a majority has told the office that there is no seal, it saves that and says so in its reminders. It deletes the file when it accepts a seal, so that damage to that seal does not leave it vouching.

**Cost.** A small file in the office's folder during the first epoch, which earlier builds ignore.

**Test.** `TestTheOfficeAndOneCheckerLetTheReplicasAnswerInTheFirstEpoch`, in `test/replicas`.
