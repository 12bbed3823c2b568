# Under a successor accord, new violations were posted under the ids of old ones

**Found by** an independent test of what inspectors are told.

**How it showed.** Three new mismatches had the ids of three old ones. The guide tells a receiver to drop repeats.

**Cause.** An id has a finding's cause, subject and number, and a successor counts from 1 again.

**Fix.** Under a successor, a post's id also names the accord.

**Cost.** None. An old post's link still leads to the successor's finding of that name.

**Test.** `TestASuccessorsFindingsArePostedUnderNewIDs`, in `internal/office/console`.
