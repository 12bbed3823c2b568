# On a long history, readers stayed stale after two replicas had restarted

**Found by** a measurement of what grows with the history.

**How it showed.** The console and the register said "only 2 of the 4 replicas reported on the links" for good, although all four were well. One restart beside one stopped replica did the same.

**Cause.** A replica that has restarted lists all its observations and incidents again. A survey waits three seconds for the third replica, and then threw its progress away.

**Fix.** Once two replicas have listed everything, one of them is honest. The others then stop after half a second's pages, add the present epochs, and go on from there in the next reading.

**Cost.** If three restart before any has been listed again, one reading still waits for the whole listing.

**Test.** `TestAReadingStaysFreshWhileTheReplicasOfALongHistoryRestartInPairs`, in `test/age`.
