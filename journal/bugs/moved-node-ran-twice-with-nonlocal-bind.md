# A moved node ran twice if its old host could bind any address

**Found by** an independent test of a deployed site.

**How it showed.** Two taps ended each other's lanes, with 35 findings of outage in 20 s.

**Cause.** An address counted as local if it could be bound, which `ip_nonlocal_bind` allows of all.

**Fix.** An address is local if the kernel will route from it.

**Cost.** None.

**Test.** `TestAnAddressThatCanBeBoundNeedNotBeLocal`.
