# A hung model that answered polls held requests for 16 timeouts

**Found by** an independent test of fleets.

**How it showed.** Beside a long prompt, a short request waited for all of that prompt's time.

**Cause.** A server that reads a prompt also answers polls and gives no token.

**Fix.** A silent server is asked something that only its model's loop can answer, between two steps. For llama.cpp that is `/lora-adapters`; `/slots`, our first choice, is answered during a step. The plugin for vLLM has `/v1/pulse`. After two timeouts with neither an answer nor a token, all its requests time out.

**Cost.** One step may take no more than two timeouts. Other engines have no such call, and keep the long wait.

**Test.** `TestAModelGetsTimeToReadALongPromptOnlyWhileItTakesSteps`.
