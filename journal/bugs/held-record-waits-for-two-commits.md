# A record that is held back waits for two commits

**Found by** `TestEveryRequestIsServedThoughASlotTakesSeconds`, which is long, in its case with syncs of 400 ms on every replica. It failed in seven runs of seven, and in two of three at bab205ae.

**How it showed.** Now and then the tap said for a quarter of a second that no majority was answering, and a request got 503. Nothing was lost.

**Cause.** A commit can take two syncs, which is 800 ms. A tap signs no new batch once its oldest has waited 250 ms (`maySign`). A record that comes just after that waits 550 ms to be signed, and 800 for its own commit. A tap refuses once a record has waited 1,300.

**Not fixed.** With 500 ms in place of 250 there, four runs of four passed. But that limit also decides how soon the replicas find a tap silent if it cannot commit, and the tests of fencing have not run with it.

**Test.** The same one. In that case alone, up to ten refusals in a hundred are now a failure that may show.
