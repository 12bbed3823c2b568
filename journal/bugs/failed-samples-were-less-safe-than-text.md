# A lost rack, or new disks in turn, destroyed failed samples

**Found by** an independent test of a deployed site.

**How it showed.** `explain` had no text for 7 of 106 mismatches after a rack was lost, and for 41 of 45 after each vault got a new disk. After many failures, a new one had a single copy.

**Cause.** Cases had a scheme of their own: three neighbours in the list copied them every five seconds, if they had room, and nothing waited for that.

**Fix.** Cases follow the shards' rules. Their keepers are the first homes of a stripe, one more than it can lose, so they span racks. The vault that opens a sample stores it on the others before it hands it in. A vault is not caught up until it has copied from every peer that repair hears. A new failure displaces old ones.

An independent test found two gaps in the first form. A new disk took back only half its allowance, and now takes whatever fits. During a rotation, peers could not decrypt a copy under the next key, and now get it under the present one.

**Cost.** Each sample is written four times, or five with racks, and its reveal waits for that for at most a thirty-second of its deadline. An operator can flush old failures with new ones, but they are on its own disks anyway.

**Test.** `TestAFailedSampleIsAsSafeAsTextFromItsVerdictOn`, `TestNewDisksInTurnLoseNoFailedSample`, `TestANewFailureIsCopiedThoughOldOnesFillTheirHalf`.
