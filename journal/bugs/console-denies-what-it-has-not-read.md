# The console denied a bundle that had just closed, and gave totals of zero after a start

**Found by** independent tests of a running site, once each.

**How it showed.** `tapseal epochs` called an epoch closed, and the console answered 404 for its bundle. And just after a restart, the overview and the report gave zero requests and challenges.

**Cause.** Both came from the console's last reading, which is one to five seconds old, or does not exist yet. The zeros had a header that marked them, and the technical page showed them as a fact.

**Fix.** A bundle that the reading does not have as closed is fetched from the replicas. Before the first reading `totals` is null, and the page leaves them out. After it, figures that leave out earlier epochs say so, as before.

**Test.** `TestTheConsoleGivesABundleAsSoonAsItsEpochIsClosed` holds up the readings. It and `TestAnOfficeThatHasReadNothingDoesNotSayThatThereIsNothing` failed without the fix.
