# A vault on an old disk reported a loss of what was rightly pruned

**Found by** the explorer's test of restores, with seed 6, in six runs of nine.

**How it showed.** A vault was restored while no tap answered. It logged `confirmed data is lost`, until a tap told it what was settled. Nothing was lost.

**Cause.** Its old recipes named shared text that the others had pruned with them. It asked its peers how far the lane of that text was pruned, but not the lane of the recipes, which was another tap's.

**Fix.** It asks for the recipes' lanes too.

**Test.** `TestTheSourceOfARecipeThatThePeersHavePrunedIsNotLost` failed without it. That seed then passed in eight runs of eight.
