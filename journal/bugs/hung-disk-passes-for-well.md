# A vault with a hung disk passed for well after each piece of news

**Found by** reading the steering of frames.

**Cause.** A gateway took any Ack for progress. A vault that syncs nothing still sends one whenever an epoch is settled, and now also whenever its estimate of delay fades. It then counted as storing for another second. So a gateway with too few vaults would admit requests that could only wait.

**Fix.** While shards are outstanding, only an Ack of some of them is progress.

**Test.** `TestNewsFromAVaultThatSyncsNothingIsNoProgress`.
