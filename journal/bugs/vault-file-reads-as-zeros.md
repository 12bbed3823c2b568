# A vault deleted an intact file that read as zeros at its start

**Found by** reading the code, and shown by an independent test of the known bugs.

**How it showed.** All vaults crashed, and the file that each was writing read as zeros for five seconds of the next start. All nine deleted it, and 40 reveals were missed.

**Cause.** A file expires with the last shard that its scan found. With none, it had expired already. A file whose end read as zeros expired too early in the same way.

**Fix.** A file that was never seen in full is kept until everything that the taps had admitted before the start is audited. Its index records that, across restarts.
The vault looks at the gap every two seconds, and scans the file again if it has changed. For a minute, a blank file also keeps the vault from giving its samples up.

**Cost.** After a crash, the last file may stay for two more epochs. A saved index has three new fields, and earlier indexes stay readable.

**Test.** `TestAFileThatReadsAsZerosAtAStartIsKeptAndReadAgain` and `TestAFileThatStaysBlankIsPrunedOnceAllThatItCouldHoldIsAudited`, in `test/retention`.
