# A made-up name in the list of models showed the checkers' API keys

**Found by** an independent test of the probes, before the change was released.

**How it showed.** A front added a random name to each list of models. No customer asked for it, and every checker did at once, under the secret key of its `--probes` file. The front had all three keys within 41 s, with `probe` at 500 ms. It then answered all other keys itself, and coverage held.

**Cause.** A checker asked for every listed name, with or without a file. After a refusal it even asked again with made-up text.

**Fix.** A checker with a file sends only its lines, and calls a list with an undeclared name odd. [The options, and the cost](../strays.md#strays-can-give-a-checker-away).

**Test.** `TestAListOfModelsIsNoTrapForSecretProbes`.
