# An undeclared model could be sold openly at a link's address

**Found by** an independent test of the standing.

**How it showed.** A front added a model to `GET /v1/models`, answered whoever asked for it, and passed all else to the tap. Half of all answers came from it, and the grade was `passed`.

**Cause.** Every probe was counted, so each had to be a request that a tap takes. None fetched the list, named another model, or used an API that no model serves.

**Fix.** [Strays](../strays.md), which are in no count.

**Test.** `TestAFrontCannotServeWhatOrdinaryProbesNeverAskFor`, `TestNoStrayAccusesAnHonestSite` and `TestProbesCanSendAllThatATapReads`.
