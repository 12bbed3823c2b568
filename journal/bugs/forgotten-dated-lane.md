# A forgotten dated lane kept a link down for ever

**Found by** an independent test of recovery, on real processes.

**How it showed.** Restored replicas had forgotten a dated lane, and the tap had lost its claim. It then claimed lanes 3, 4, 5 and on, and refused each as used.

**Cause.** It stepped by one towards a number of 13 digits.

**Fix.** It skips to the next dated number above the one that it remembers.

**Test.** `TestATapSkipsAgainIfRestoredReplicasHaveForgottenItsDatedLane`.
