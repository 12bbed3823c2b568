# One crash with many streams gave a finding

**Found by** an independent test of the claims.

**How it showed.** A gateway died with 6,500 streams open, and the link got `aborts-over-budget`.

**Cause.** The allowance for a crash was a fixed number of bytes, and excused no count.

**Fix.** The tap counts what the worst loss of a connection in each hour cut, and that is excused, if the accord has a `crash_budget`.

**Cost.** Three counters. A cheat can cut all of one connection's answers once an hour, or once for each restart of its tap. It cannot choose among them, and their output is still drawn. Killing the tap always cut as much.

**Test.** `TestACrashExcusesWhatItCutAndNoMore`, `TestManyFeignedCrashesExcuseNoMoreThanTheWorstOfTheirHour` and `TestAWindowExcusesTheAnswersOfOneCrash`.
