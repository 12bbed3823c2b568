# A vault could promise a recipe a chunk that it was sifting out

**Found by** an independent reading of [sifting](../sifting.md), before its release.

**How it showed.** Only in a test of the store. Between its last look at the floor and the new index, a sift waits for a sync. A lagging gateway's recipe that came meanwhile was told that its chunks would stay. If enough vaults did so at once, confirmed text would be lost.

**Cause.** Pruning marks a file in the same step as it decides to remove it. Sifting did not.

**Fix.** Sifting marks the file in that step too, and `Holds` vouches for nothing in a marked file. For those few milliseconds a recipe is refused, and its prompt is stored whole.

**Test.** `TestNoRecipeIsPromisedAChunkThatIsBeingSiftedOut`, which failed without it.
