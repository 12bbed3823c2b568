# A cut call, a late system message or an empty last turn was refused or garbled

**Found by** independent tests of clients and of real engines.

**How it showed.** An answer that ended inside a call got 400 when it was sent back. So did a system message between turns, under Qwen3.5's template. After an empty last message, llama.cpp's answer began with the turn's header.

**Cause.** The APIs allow all three, and they reached the engine as they were.

**Fix.** The new dialects rewrite them, in `mend.go`. System messages are joined only if the profile's test shows that the template has no place for a late one.

At first only one empty message was left out, so two in a row still gave the header. A test of the fix found that.

**Cost.** Joining changes the start of the prompt, so each new reminder defeats the prefix cache under such a template.

**Test.** `TestMessagesThatTheEngineWouldRefuseOrGarbleAreAnsweredAsMeant` and `TestWhatADialectMendsNeverChanges`.
