# A failover was called concealment if checkers lacked the roster

**Found by** an independent test of the sites.

**How it showed.** A link failed over to another site, which recorded every answer. The operator was convicted if the checkers had no `--roster`, or one from before their site was added.

**Cause.** The roster came only from a flag, and was dropped for good if it lacked the site.

**Fix.** A running register saves each edition in every site's ledger, and a checker asks a majority for it before it accuses. It also tests membership against the latest edition.

The accord cannot name the roster, since the roster names the accords. A cheat gains nothing, since the office signs the notice.

**Cost.** One more kind of fact. A checker's first such sighting waits for one more call.

**Test.** `TestAFailoverIsNoBypassWhateverRosterTheCheckersWereStartedWith`.
