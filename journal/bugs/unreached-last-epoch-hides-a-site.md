# A last epoch that had not come hid a site that cheated

**Found by** an independent test of many sites.

**How it showed.** After `--leave site-1=1200` in epoch 2, every later period was compliant, beside 52 mismatches.

**Cause.** An epoch that the reader lacked counted as long past.

**Fix.** A site that answers is left out only if the period begins after its last epoch, and it served nothing in the period. See [one reading](../one-reading.md).

**Cost.** A site that both parties have signed out, and that then cuts the register off, is still left out on the roster's word.

**Test.** `TestASiteThatHasLeftAndCheatsIsShownByEveryReader`.
