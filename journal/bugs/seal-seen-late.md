# Two paused replicas of six made a false finding of seal-overdue

**Found by** an independent test of the replicas.

**How it showed.** With `overdue` shorter than `epoch`, two replicas were paused across a seal. The seal was on time and no request failed, yet a finding said that it took 30 s.

**Cause.** A replica that sees a seal late believes that only as far as the seals' lengths bear it out. It took the sum of two epochs' lengths as the bound, which is always over the limit under such a policy.

**Fix.** Only what the next epoch has beyond its usual length counts as the delay of the seal before it.

**Cost.** None.

**Test.** `TestASealThatIsOnlySeenLateIsNotOverdue`.
