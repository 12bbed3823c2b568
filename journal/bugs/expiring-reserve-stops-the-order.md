# A reserve that expired during an order stopped the others

**Found by** `TestAFollowUpCanBeSentAgainAndItsVerdictsFound`, which failed now and then on a busy machine.

**How it showed.** An inspector pressed *Check all*. Nothing was ordered, and the office said that its oldest held epoch was "not drawn yet", though that had long been judged.

**Cause.** The office lists the held epochs, and then fetches each one's draw. A seal that comes between the two ends the oldest one's hold, and the replicas then give its seal without the draw. The office took that for an epoch that is not drawn, and so left out every later one too. Its own follow-ups of a violation went the same way, and came a round later.

**Fix.** When a draw is missing, the office asks whether the epoch is still held. If not, it says so, and orders the rest.

**Wrong guess.** We first blamed the test, for ordering while its held epochs were quiet or undrawn. A run on three crowded cores showed them all busy and drawn.

**Test.** `TestAReserveThatExpiresWhileItIsOrderedCostsNoOther`, in `test/followups`. The browser's test had a race of its own, with four seconds in which to see a listing. That part now runs on the fake clock, as `TestAnOpenedReserveStaysListedOnceItsEpochIsNoLongerHeld`.
