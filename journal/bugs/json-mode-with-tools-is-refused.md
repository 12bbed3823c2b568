# JSON mode beside tools got 400 after a tool's result

**Found by** an independent test of the fixes to engines.

**How it showed.** On llama.cpp, 4 of 8 requests with tools and `json_object` were refused. c5d421db refused none.

**Cause.** [Keeping the tools on](json-mode-switches-tools-off.md) took the grammar away, and the new check of answers then refused the model's words.

**Fix.** That one combination is not checked, so the client gets the server's own answer.

**Cost.** It may be prose. That is a known issue.

**Test.** `TestJSONModeBesideToolsGivesTheServersOwnWords`.
