# The soak missed three planted bugs

**Found by** running all 29 planted bugs. `rival-seals-both-signed`, `sources-not-rebuilt` and `wall-clock-receipt-window` each ran for ten minutes with no violation of their promise. None is a bug of the product.

## Rival seals

| Cause | Fix |
|---|---|
| The rivals seldom met. The second seal lacks the first proposer's report, so it waits for reminders, and meanwhile hears of the first and supports it | The two proposers are cut off from each other, and each is held at its first tally until both have one |
| A replica that holds a second root stops for good, and shows it to nobody. The soak saw only that the audit did not go on | A replica that says that the history is lost breaks P2, unless a majority was wiped |
| The patch broke every slot. Rival reveals then stopped the audit before there were rival seals | It breaks only the chain's slots |

It is now caught as P2, in the second round.

## Sources that are not rebuilt

The scenario wiped vaults while a long call was open, whose recipe was meant to be all that kept some old text. But a long call is renewed with fresh text. And a wiped vault copies all shared text before it has learnt the epoch, so its floor never had to fall.

A first attempt cut each wiped vault off from its peers until it knew the epoch. That caught nothing, probably because some peer's inventory was still read after the floor had fallen. A second cut one vault off two seconds before a short call, and caught nothing either. The gateway may by then have left that vault out, and stored the prompt whole.

In the scenario `missed-recipe`, one vault is cut off just as a short call reuses old text. The draws lag, so that the text can be older than the horizon while its recipe is still unsettled. That vault prunes the text, comes back and says that it is ready. Three others are then wiped. With the bug, the call's samples were missed in the first round. `old-sources` makes the same short call.

## A receipt window by the wall clock

The product had gained a second defence: a replica also keeps records until it has seen an office for a whole window. The bug is now planted in both sums, and was caught at the first leap of the clocks.

**Test.** `TestEveryPlantedBugIsCaught`, which is long.
