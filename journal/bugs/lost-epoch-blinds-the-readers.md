# One lost old epoch blinded the register, and silenced the console's alert

**Found by** an independent test of the ledger, and of many sites.

**How it showed.** After a restart, the register called the site silent for good, beside a new violation. The console's gauge of failed challenges stayed NaN.

**Cause.** One unreadable epoch failed a whole listing, and the readers took all or nothing.

**Fix.** Listings pass over it, and readers mark a hole, which they go on trying to fill. Only periods that need it are unconfirmed. A violation that the reader had verified there stays. See [one reading](../one-reading.md).

**Cost.** A cheat who destroys a chapter at every replica leaves those periods unconfirmed, and every report says so. An office with an empty disk still cannot rebuild the public log past a hole.

**Test.** `TestALostChapterFailsOnlyThePeriodsThatNeedIt` and `TestAViolationThatWasVerifiedOutlastsItsChapterAndStaysInItsPeriod` and `TestAnEpochThatWasLostWhileItWasOpenIsAHoleAndKeepsItsViolation`.
