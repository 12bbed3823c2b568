# The Python package rejected true answers if the User-Agent had `ai-sdk` in it

**Found by** an independent test of the clients.

**How it showed.** With `myapp/1.0 (openai-sdk)`, every answer of the Responses API was called invalid.

**Cause.** The tap looked for a substring, and added memos, which Python did not know.

**Fix.** Python knows memos. The tap wants `ai-sdk` at the start of a word.

**Cost.** The specification's rule for who gets memos is narrower.

**Test.** `TestWhateverATapWritesPassesInPythonAndNoChangeToItDoes`, which no longer leaves out the answers with memos.
