# A jump of every replica's clock counted as an outage

**Found by** an independent test of the claims.

**How it showed.** A cluster that was 25 s old showed 3,600 s unrecorded.

**Cause.** A jump of the wall clock looked like a suspension of the machine.

**Fix.** On Linux a replica asks the boot clock, which counts suspensions and ignores jumps. In a machine's first 15 minutes a jump still counts, since it may make up for time that was lost while it was off.

**Cost.** If a hypervisor freezes a replica's boot clock too, that replica denies the outage. An operator would have to freeze every replica at once to gain by it.

**Test.** `TestOnlyASuspensionCountsAsTimeWhereTheMachineCanTell`, in `internal/replica/rules`.
