# Five stop strings were refused on vLLM, or else convicted the operator

**Found by** an independent test of engines and fleets.

**How it showed.** vLLM takes four, unless `VLLM_MAX_STOP_STRINGS` says more. If only the operator had set that, checkers voted `impossible-metadata`.

**Cause.** Every "validation error" was taken to depend on the input alone. So was a regular expression that took too long to compile.

**Fix.** The recipe sets the variable. A new profile has a known answer with 16 stop strings, so no node uses a server without it. Under an earlier profile, that error gives no vote if the request has more than four. We go by the request and not by the words, which a cheat could have the error quote.

**Cost.** Under an earlier profile, a cheat that adds a fifth stop string is only unconfirmed, unless the checkers set the variable before they give up. Their log says so. Under a new profile it gains nothing.

**Test.** `TestALimitOnStopStringsConvictsOnlyIfTheProfileRulesItOut` and `TestARegularExpressionThatTookTooLongConvictsNobody`.
