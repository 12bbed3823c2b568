# Programs could pass made-up answers under a retired tap's key for as long as they ran

**Found by** an independent test of [the fix for retired taps' keys](replaced-key-passes-for-new-answers.md).

**How it showed.** A server with a retired tap's key invented an answer, and a program passed it. The program had started between the amendment and its epoch. Or it had started in the first second of an office that restarted while one replica hung.

**Cause.** The packages asked which taps had retired only when they started. And the console answered before it knew the epoch, so it named none.

**Fix.** If a receipt's tap is missing from the latest terms, and the console has not named it, the packages ask again, at most once a minute. A starting console first asks a majority for the epoch.

**Cost.** Between the amendment and the tap's retirement, one of its answers a minute waits for the console, along with any that come meanwhile. If the console hangs, they go on after about 5 s, and if it is down they pass as before. So a retirement can go unheard for a minute, or for as long as the console cannot be reached.

**Test.** `TestANewAnswerDoesNotPassUnderAKeyThatHadBeenReplaced`, in `test/clients`, and `TestTheConsoleNamesATapOnceItsRetirementHasBegun`, in `test/console`.
