# A request's choices were treated as separate requests

**Found by** independent tests of fleets, APIs, streams and bills.

**How it showed.** One fatal prompt with `n` of 16 killed all six servers. A list of 48 prompts failed when its server left the list. Five choices timed out on an idle server with four slots. Eight used up a new key's quota, and so did resuming six streams.

**Cause.** Each choice was placed, moved, timed and admitted by itself.

**Fix.** [The exchange owns all four](../one-exchange-one-job.md).

**Cost.** Later choices begin only once the first has a token, and share its server. An API gateway inside the site sees the client's key only on the first.

**Test.** `TestAFatalRequestWithManyChoicesKillsNoMoreServersThanWithOne`, `TestAServerThatLeavesTheListFinishesAllOfAnExchangesChoices` and `TestAnExchangesChoicesWaitForEachOtherAndSpendItsQuotaOnce`.
