# JSON mode beside tools got 400 after a tool's result

**Found by** an independent test of the fixes to engines.

**How it showed.** On llama.cpp, 4 of 8 requests with tools and `json_object` were refused. c5d421db refused none.

**Cause.** [Keeping the tools on](json-mode-switches-tools-off.md) took the grammar away, and the new check of answers then refused the model's words.

**Fix.** We first left that combination unchecked, and clients got prose. Now the model first answers freely, unseen. If that gives a call or an object, it is asked the same again. Otherwise it answers under the grammar of an object. A replay takes the same two steps, so the operator has no choice.

**Cost.** Such an answer is computed twice, though a call only up to its name.

**Test.** `TestJSONModeBesideToolsNeverGivesProse`.
