# A slow reading counted as fresh

**Found by** an independent test of many sites.

**How it showed.** With a slow disk, the register signed "compliant" 36 to 41 s after a site was caught.

**Cause.** A reading was dated by its end.

**Fix.** It is dated by its start. A slow first reading is followed at once by another.

**Cost.** A reader whose every reading takes over about 4.5 s is now unconfirmed for part of the time.

**Test.** `TestAReadingIsAsOldAsItsListings`.
