# Tools beside a schema were never called, and thinking could not be switched on

**Found by** an independent test of clients.

**How it showed.** 12 of 12 requests that called their tool without a schema made no call with one. Under `--reasoning off`, no effort made the model think.

**Cause.** An engine uses a format's grammar in place of the tools'. The adapter took its two steps only for `json_object` on llama.cpp. llama.cpp reads only the effort `none` as a switch.

**Fix.** The new dialects take the two steps for every format, on every engine. `llama.cpp/4` sends `enable_thinking` with each effort.

**Cost.** Such a request is computed twice, and its first token waits for the free answer to end or to call.

**Test.** `TestToolsBesideASchemaAreCalledAndOtherAnswersFitIt` and `TestAnEffortSwitchesThinkingOnWhateverTheServersDefault`.
