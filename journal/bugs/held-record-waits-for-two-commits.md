# A record that is held back waits for two commits

**Found by** `TestEveryRequestIsServedThoughASlotTakesSeconds`, which is long, in its case with syncs of 400 ms on every replica. It failed in seven runs of seven, and in two of three at bab205ae.

**How it showed.** Now and then the tap said for a quarter of a second that no majority was answering, and a request got 503. Nothing was lost.

**Cause.** A commit can take two syncs, which is 800 ms. A tap signs no new batch once its oldest has waited 250 ms (`maySign`). A record that comes just after that waits 550 ms to be signed, and 800 for its own commit. A tap refuses once a record has waited 1,300.

**Fix.** A tap goes on signing for as long as a majority answers. It sends keep-alives under the same condition, so one that is cut off falls silent as soon as before.

**Test.** The same one, which now allows no refusal.
