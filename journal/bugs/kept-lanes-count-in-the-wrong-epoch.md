# A lane that was kept open counted in the wrong epochs

**Found by** independent tests of the claims and of the limits.

**How it showed.** With one replica away, eight restarts in 30 s passed a budget of three. When it returned, a period with none was over budget. And a kept lane's 60 unfinished answers were bad in every later period.

**Cause.** A lane counted when a seal closed it, which can be a day after it ended.

**Fix.** It counts once, in the first seal that closes it or has its tap's next lane. Answers that an absent replica brings back count when they come.

**Cost.** A new rule, for new seals only. Restarts whose lanes are being kept at the upgrade are never counted.

**Test.** `TestALaneCountsOnceWhenItEndsHoweverLongItIsKept`, in `evidence`.
