# Leaving the roster turned unaudited time green

**Found by** an independent test of the readers.

**How it showed.** A site stopped its tap and trained, which left the period unconfirmed. It then left the roster after its last epoch with traffic, and the period passed.

**Cause.** Later epochs counted only if they had a finding of compute. Time with no tap gives none, and nor does time with no seal.

**Fix.** Where capacity is declared, a site counts through every epoch before its leaving whose compute is in doubt for any reason. It also counts through any long time with no seal before then. And an unproven bypass counts as serving, as a proven one did.

**Cost.** A site whose idle work stops before the proposal leaves those periods unconfirmed.

**Test.** `TestLeavingPassesNoTimeInWhichTrainingWasNotLookedFor`, in `test/sites`, and `TestLeavingErasesNoBypassThoughItIsUnproven`.
