# Consoles that did not answer made a site count as unreadable

**Found by.** An independent test of the views. No release had it.

**How it showed.** A firewall dropped packets to a site's four consoles. With no register running, `standing` for all sites took 13 s, and said that it could not read that site's ledger. The site's own standing was in order.

**Cause.** After reading a site, the command asks its offices about their witnesses. It waited 3 s for each in turn, and a reading is stale after 10 s.

**Fix.** It asks them all at once.

**Test.** `TestConsolesThatNeverAnswerDoNotMakeASiteSilent`, in `test/sites`.
