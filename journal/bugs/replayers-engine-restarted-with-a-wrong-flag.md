# A replayer believed an engine that had been restarted with a wrong flag

**Found by** a reading of the code, and then shown with a scripted engine.

**How it showed.** The engine was restarted between two of its replayer's checks. It gave each known answer, and twice the same wrong answer to a sample, as a vLLM with another grammar library would. The checker took that for a mismatch.

**Cause.** A replayer made [the whole check](server-right-only-while-idle.md) only when it began to use an engine. Later it asked for the known answers one by one.

**Fix.** The check before and after a confirming replay, and after a failed job, is the whole one. So it does not matter whether a restart was seen.

**Cost.** One more known answer in each such check, and one or two more requests on vLLM. Samples that match cost nothing more.

**Test.** `TestNoDifferenceCountsFromAnEngineThatWasRestartedWithAWrongFlag`, in `internal/checker`.
