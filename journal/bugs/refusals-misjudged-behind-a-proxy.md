# Behind a declared proxy, most honest 429s counted as failed probes

**Found by** an independent test of the standing.

**How it showed.** Clients kept a link at its ration of the vaults. No refused probe was excused, where 587 of 587 were without the proxy. After the proxy changed to a declared key, 287 of 413 probes failed. And after a checker's start, 1 probe counted as failed for 905 refusals by a stranger.

**Cause.** The share that a head bears out had only the tap's quota and rate. And a refusal under a key that the tap had not been asked about was judged at once, by a guess.

**Fix.** The share has every counter that a 429 can end in. A refusal under a new key is counted once the tap has been asked. That had been rejected because it would delay the retry, but a try is now judged beside the wait for the next.

**Rejected.** To excuse one probe for each 429 in the head, as a signed connection does. A busy link that refuses one request in a hundred would then let its proxy refuse every probe.

**Test.** `TestEveryKindOf429InAHeadBearsARefusalOut` and `TestRefusalsJustAfterACheckersStartAreFailures`.
