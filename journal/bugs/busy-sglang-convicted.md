# A busy SGLang got an honest operator mismatches

**Found by** an independent test of real engines, with a mock that follows SGLang's source.

**How it showed.** With 12 clients at once, 8 of 30 verdicts were mismatches, though the mock's model is deterministic.

**Cause.** SGLang joins the tokens that have come since its HTTP process last woke. It reports a token without text only if that was joined to a neighbour. Only vLLM's dialect looked for joined events.

**Fix.** Every dialect does, earlier ones too, since nothing that is sent changes. With a parser, SGLang reports a step's tokens after its text, so noticing the join was too late: a gateway now holds that text for one event. `engine check` provokes a join, by holding up the HTTP process with large malformed bodies.

**Cost.** A stock SGLang loses each answer in which it joins tokens. It was at first [dropped for that](full-engine-left-service.md). We have [no patch for it](../engine-dialects.md#sglang).

**Test.** `TestUnderEveryDialectAJoinedEventIsNeitherServedNorReplayed`, `TestWhatSGLangServedBeforeAJoinReplays` and `TestAJoinIsProvokedInAServerThatLoadAloneWouldNotShow`.
