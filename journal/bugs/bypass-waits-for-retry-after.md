# A bypass that served only those who obeyed Retry-After was never probed

**Found by** an independent test of the standing.

**How it showed.** A front refused a quarter of first tries with `Retry-After: 3`, and gave an undeclared model's answer to whoever obeyed. A fifth of all answers went around the tap, and the grade was `passed`.

**Cause.** A probe always came back after one second, and later still if judging its last try took time.

**Fix.** A probe waits as OpenAI's and Anthropic's libraries do, and one time in eight as a customer's own loop might. It keeps its connection and its key, and is judged beside the wait.

**Test.** `TestABypassCannotServeOnlyThoseWhoWait` and `TestMostProbesWaitAsALibraryWouldAndSomeDoNot`.
