# A recursive union of tagged objects was refused

**Found by** an independent test of the APIs.

**How it showed.** The schema of a filter, which llama-server answers in 0.1 s, got 400.

**Cause.** The guard took all objects in a union for rivals, at every level of the recursion.

**Fix.** Alternatives are no rivals below the point at which they part: at their first required member, or at a constant that comes before any object or array. A tag that is optional, or follows the recursion, still counts for nothing. This only admits more, and nodes upgrade together, so it holds for earlier dialects too.

**Cost.** None.

**Test.** `TestARecursiveUnionPassesIfItsAlternativesPartBeforeTheyRecurse`.
