# Too few samples gave an honest operator findings of unexplained compute

**Found by** the soak, with idle work and a release schedule.

**How it showed.** 41 epochs of 47 had the finding, and the console said that the operator may be training. The same run, made again, had it in 72 epochs of 78, most of them at 13 to 17%. With the fix it had none in 68.

**Cause.** The soak draws 20 samples. If all match, 14% of the credit may still be bad, and the budget was 5%. The finding went by that upper bound, so it reported a doubt as a sign of training.

**Fix.** If every sample matched, the finding and the banner need a shortfall in the credit itself. The bound still leaves the claim unconfirmed, and the reason says that the samples are too few.

**Cost.** Training that is within the budget, by less than the margin of sampling, is now unconfirmed with no finding.

**Test.** `TestTooFewSamplesAreADoubtAndNoSignOfTraining`, in `standing`.
