# The packages refused true answers while the office was down, after a key was replaced

**Found by** an independent test of clients and connectors.

**How it showed.** A replica's key was replaced, and programs ran on. Later the office was down, and a tap restarted with that replica as a voucher. All three packages called every answer invalid.

**Cause.** They skipped a lease under an unknown key, and fetched the accord only once they could not do without it.

**Fix.** They check every lease. If one has an unknown key they fetch the accord in the background, at most once a minute. That costs a client up to four more signature checks for each answer, and usually two. A fetch every ten minutes was the other choice, but it leaves a longer gap, and loads the console when nothing has changed. A tap that is added in advance has no such sign, and still needs the console at its first answer.

**Test.** `TestAClientFetchesTheAccordAsSoonAsOneLeaseHasAnUnknownKey`, which failed for every package.
