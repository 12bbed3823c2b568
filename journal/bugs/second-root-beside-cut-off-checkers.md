# An epoch got a second root although somebody remembered the first

**Found by** an independent test of the wait after a cold start, and by reading it.

**How it showed.** Every disk but one was restored, and that node was away. The replicas sealed again if two checkers had kept running while cut off, or if the node was a vault or a tap and a day had passed, or if it was an outside witness.

**Cause.** A node that keeps running cannot tell a cut from an outage of the replicas, so its word proves nothing about an absent one. Witnesses were never asked.

**Fix.** A seal waits for every office and checker, whoever kept running, and for taps and vaults with no limit of a day. An office that starts asks its witnesses for their sizes, and no seal is made while one holds more than the replicas. `/readyz` names whom they wait for.

We built the wait for every node, always. Four tests of service then failed, since one absent tap stopped every link after any restart of the replicas. So taps, and a minority of the vaults, are excused if every office and checker kept running. Those vaults are also excused if every tap did.

**Cost.** After a restart of most replicas, an absent office or checker stops the seals until it runs, perhaps on an empty folder. So does a witness that lies, until the office runs without it. A cheat can put off the audit of the open epoch for ever, by keeping a vault away, but serves nothing meanwhile and is never confirmed.

**What is left.** A witness that does not answer in 5 s is not awaited. A seal from which every office and checker was cut off needed [another fix](second-root-that-only-the-absent-knew.md).

**Test.** `TestNodesThatKeptRunningDoNotStandInForAnAbsentOne`, `TestAfterAColdStartASealWaitsForWhoeverMayRemember` and `TestAnOfficeWithNoLogLearnsHowManyEpochsItsWitnessesHold`.
