# The limit of 90 days could refuse every amendment

**Found by** an independent test of the operator's tools.

**How it showed.** An amendment was to lengthen the epochs from 2 s to an hour, a day later. Until then every epoch was too early or too late for the next, so a stolen key could not be replaced. After an earlier release had enacted a mistyped epoch, that lasted for good. With shorter epochs to come, a notice of 141 days passed, and was shown as 58.

**Cause.** [The limit](amendment-put-off-for-ages.md) and the printed time counted every epoch at the length in the latest terms. The limit also ignored that an amendment must follow the one before.

**Fix.** Each epoch counts at its own length, and the earliest possible epoch is always allowed.

**Cost.** None.

**Test.** `TestTheNoticeCountsEachEpochAtItsOwnLengthAndLeavesAChoice`, in `internal/cli`.
