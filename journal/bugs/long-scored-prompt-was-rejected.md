# Scoring a long prompt on vLLM was refused

**Found by** an independent test of real engines.

**How it showed.** `echo` with `logprobs` on 30,000 tokens got 400 or 429, where vLLM itself answers.

**Cause.** vLLM sends the whole prompt in one event, with 20 likeliest tokens for each. That passed the limit of 16 MiB on an event.

**Fix.** That event may have 128 MiB, which is about 200,000 tokens.

**Cost.** The gateway holds the event. vLLM's HTTP process still answers no poll while it builds one, so its server can leave service for some seconds. A stream cannot ask for fewer likeliest tokens for the prompt alone.

**Test.** `TestAPromptIsScoredHoweverLongItsEventIs`.
