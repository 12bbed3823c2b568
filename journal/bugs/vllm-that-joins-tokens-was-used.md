# A gateway went on serving from a vLLM that joins tokens

**Found by** reading the journal's admitted limits.

**How it showed.** Without its middleware, a busy vLLM gave other text for 7 of 150 answers with tools, each of which would be a mismatch.

**Cause.** The adapter noticed joined tokens, but only `engine check` used that, for a warning.

**Fix.** An answer or a replay on vLLM ends before the first event that has two tokens, so that text is neither committed nor voted on. The server then counts as differing from its profile until it has been seen down. `engine check` fails.

**Cost.** Such a server gives 503 until it is restarted. This was tested against a scripted server, and not against vLLM.

**Test.** `TestAVLLMThatJoinsTokensIsNotUsedAndItsJoinedTextIsNotServed`.
