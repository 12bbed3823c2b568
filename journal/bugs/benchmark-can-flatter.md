# The benchmark could flatter the audit in three ways

**Found by** a reading of the journal.

**How it showed.** Only in unit tests. A server that ignored `--pace` got negative latencies. One noisy bare trial excused 75 ms of added delay. And an audit whose seals came late was said to keep up.

**Cause.** The pace was taken on trust, the bare trial was run once, and only published epochs were counted.

**Fix.** An answer that comes faster than the pace allows is wrong, and fails the run. If a rate would pass only thanks to the bare trial, that is run again, and the less favourable one counts. The audit does not keep up if more than two seals are missing at a trial's end.

**Cost.** Some comparisons take one more trial. Earlier figures were not measured again. A server that is faster than its pace by less than its delay still passes.

**Test.** `TestAServerThatIsFasterThanItsPaceFailsTheRun`, in `lab/load`; `TestOneNoisyBareTrialExcusesNothing` and `TestAnAuditWhoseSealsComeLateDoesNotKeepUp`, in `lab/bench`.
