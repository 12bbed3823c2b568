# An amendment could apply before a real model's engines had been checked

**Found by** reading the history: a test had been given 15 s where the product allowed 10.

**How it showed.** `propose` accepted any epoch that began over 10 s later. SmolLM2's known answers take that long on one core, so with short epochs its first requests would get 503.

**Cause.** The 10 s were chosen for the stand-in.

**Fix.** For an outside engine, `propose` and `enact` allow 3 s for each known answer, which is 27 s for the usual nine. The engines' test takes that least notice again.
No figure suits every engine, or a checker that has yet to load the weights, so the guide still asks for a day.

**Cost.** A new model waits 17 s longer.

**Test.** `TestAnOutsideEngineGetsTimeForItsKnownAnswersBeforeItsModelApplies`, and `TestAnAmendmentAddsAnEnginesModel`.
