# On llama.cpp, a response format switched tools off

**Found by** an independent test of clients.

**How it showed.** With `json_object`, a required call came as content, though the engine itself makes the call.

**Cause.** The adapter added a schema, and the engine then uses that in place of the tools' grammar.

**Fix.** `llama.cpp/3` adds none if a call is possible, and drops the format if one is required. Content that is then no JSON object is an error.

**Cost.** With `json_schema` and `auto`, the engine itself still calls no tool.

**Test.** `TestAResponseFormatDoesNotSwitchARequiredToolOff`.
