# An outage vanished if the clocks went back during it

**Found by** [the design's own account](../timesheets.md#what-is-left).

**How it showed.** Every replica stopped for a minute, and its clock went back by as much. The timesheet had no outage. A clock that went forwards invented one.

**Cause.** A replica timed its own stop by its wall clock.

**Fix.** An open watch now has its machine's boot and age, so a replica that restarts on a running machine times its stop exactly. A jump in a machine's first 15 minutes counts only if the last stop was not timed so.
Across a reboot, only others can know. Checkers' reports already had each epoch's length by their monotonic clocks. If two waited more than `gap_budget` longer than the timesheet says, and did not get that back in the next epoch, a period with both epochs is unconfirmed.

**Cost.** About 15 bytes in each open watch. If the replicas' machines and two checkers all restart, and the clocks go back, nothing is left that could know.

**Time counted twice.** A liar can inflate its doubt about a cut, so that one replica's error is carried into the next epoch. That error now takes a reboot too. We also tried the second greatest doubt in place of the greatest. It lost or doubled time in 16 of 200 seeded histories, of which two had no liar, so we left it. No rule can do better. Take one watch that is sure of a length, and two shorter ones, of which one claims a reboot and the other a doubt. If the first of those is honest, the difference is a clock's and must be dropped. If the second is, it is real time and must be carried. A liar can play either part, so both cases give the same watches. We carry it, since dropping it would let one liar hide an outage with no wrong clock.

**Test.** `TestAnOutageShowsThoughClocksWentBackDuringIt` and `TestCheckersClocksShowAnOutageThatTheReplicasLost`.
