# A bypass was counted in the epoch before its own

**Found by** the explorer's test of odd bypasses, with seed 71, in one run of five.

**How it showed.** The period of a bypass was unconfirmed only for an outage, and for probes that were "still waiting". All three checkers had logged the bypass at once.

**Cause.** The waiting probes were a wrong lead. An epoch begins at a cut, but checkers hear of it with the seal, which faults had held up for longer than the bypass lasted. So every sighting was in the last epoch's report, and the bypass's own epoch could have held.

**Fix.** A checker that has a sighting asks the replicas how old each new epoch is. If that began before the sighting, or fewer than two say, it counts one odd probe there too. Doing so always would have needed no call, but would spoil the epoch after every sighting.

**Cost.** One call to each replica, after a seal that follows a sighting.

**Test.** `TestABypassCountsInItsOwnEpochThoughTheCheckersHearOfThatLate`, in `test/coverage`.
