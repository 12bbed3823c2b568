# Running programs took a tap for retired after it had been listed again

**Found by** an independent test of [the fix for retired taps' keys](replaced-key-passes-for-new-answers.md), which caused it.

**How it showed.** Programs started while a tap was retired. It was listed again with the same key. They looked up each of its receipts for ever, and called its true answers `invalid` while the office was down.

**Cause.** The three packages fetched the list of retired taps again only for an unknown key.

**Fix.** They also fetch it when a retired tap turns out to have recorded a new answer, at most every five seconds.

**Cost.** Those fetches, while a retired tap drains. As with a new key, the first answer of a tap that has come back needs the console.

**Test.** `TestATapThatIsListedAgainNoLongerNeedsTheConsole`, in `test/clients`.
