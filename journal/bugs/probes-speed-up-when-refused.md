# The probes' keys showed by coming faster

**Found by** listing all that the operator can see of the probes, after a lead from an independent test of the standing.

**How it showed.** A front that stopped its tap, or refused everybody, saw the checkers' API keys come two to eight times as often.

**Cause.** Checkers sped up whenever a link needed testing most, with the same keys.

**Fix.** A checker with a `--probes` file has one rate, once it has started. [The options, and what it costs](../what-flows-inward.md#the-probes-rate).

**Test.** `TestSecretProbesComeNoFasterWhateverBecomesOfThem`.
