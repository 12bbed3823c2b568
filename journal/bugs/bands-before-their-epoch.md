# Two places did not allow for guesses at bands

**How it showed.** By reading.

**Cause.** A tap took the shape of its seeds from the open epoch, which is one replica's word. So a lying replica could have it hand out an amendment's bands many epochs early. Readers double their bound only from the epoch before bands begin, so until then twice the stated work could be skipped.
The console also gave the share of samples that failed as the share of the claimed work, which is half the truth.

**Fix.** A tap keeps to the earlier shape, or hands out no seeds if there is none, until a seal proves that the epoch before them has begun. An account says whether it is `banded`, and the console then says that twice as much may not have been done.

**Tests.** `TestBandsBeginOnlyOnTheWordOfASeal`, in `core/tap`. `TestTheEstimateOfSkippedWorkSaysThatHalfOfAllBandsPass`, in `internal/office/console`.
