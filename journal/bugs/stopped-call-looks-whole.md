# A call that a stop sequence had cut was reported as `tool_use`

**Found by** an independent test of the APIs.

**How it showed.** On vLLM, a client got half a call to run, and no `stop_sequence`.

**Cause.** The adapter kept the stop string only after the finish reason `stop`, and the tap put calls before it.

**Fix.** `vllm/3` notes it after `tool_calls` too, and the note wins.

**Cost.** None.

**Test.** `TestAStopStringThatEndsACallIsNoted` and `TestAStopSequenceOutranksTheCallThatItCut`.
