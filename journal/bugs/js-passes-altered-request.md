# JavaScript's `check` passed a saved request with other settings

**Found by** an independent test of the system's answers.

**How it showed.** A request was given `"temperature":"1.5"`, a `max_tokens` that was larger by 2^32, or tools in the wrong form. The command rejected each, and JavaScript and the console's page passed them.

**Cause.** The package made the canonical form without checking types, ranges or names, so many requests that no tap takes had the form of one that it does.

**Fix.** `js/shape.js` repeats the tap's refusals for a saved request.

**Cost.** A field that the tap learns must be added there too.

**Test.** `TestJavaScriptAndGoAgreeOnEveryAlteredRequest` makes thousands of altered requests, and compares the two.
