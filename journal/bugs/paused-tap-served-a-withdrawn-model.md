# A tap that had been paused served a withdrawn model

**Found by** an independent test of the answers.

**How it showed.** A tap was paused for three seconds across a withdrawal. It then answered 40 of 40 requests for that model, and checkers called them matches.

**Cause.** A tap went by the last seal that it had read, however long ago that was.

**Fix.** A tap admits a request for a model that an amendment changes only while the change cannot have begun: for 2.5 seconds after it last saw so, or for the whole epochs that then lay between. After a pause of over six seconds, in which it could have missed a whole amendment, it admits nothing until it has asked again. [A later fix](liar-keeps-withdrawn-weights.md) keeps a lying replica from putting the change off.

**Cost.** Requests that waited through such a pause get 503. So do those for a model that is about to change, while the tap gets no word of the seals.

**Test.** `TestATapThatHasNotReadTheSealsDoesNotServeAWithdrawnModel` and `TestATapServesAModelOnlyWhileItKnowsThatNoChangeHasBegun`.
