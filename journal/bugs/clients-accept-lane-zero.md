# Clients accepted a receipt for lane 0

**Found by** a review of [the fix to the probes](forged-receipt-for-lane-zero.md).

**How it showed.** A receipt for lane 0, signed with a copy of a tap's key, verified in the Go, Python and JavaScript clients. No complaint can be made of it, since the replicas cannot fence that lane.

**Cause.** Only the prober knew that lanes are numbered from 1.

**Fix.** Every check of a receipt refuses lane 0, and the specification says so.

**Cost.** None. No tap signs such a receipt.

**Test.** The vector "a release for lane 0", which `test/formats` and the Python and JavaScript packages' tests check.
