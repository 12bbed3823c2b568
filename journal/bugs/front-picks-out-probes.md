# A front could tell probes from customers

**Found by** a reading of the limits.

**How it showed.** A front answered every request that had a temperature, a library's headers or handshake, or an old connection. Coverage held.

**Cause.** Probes had none of those.

**Fix.** They [imitate OpenAI's and Anthropic's libraries](../probes-as-customers.md), which also has the cost and what remains.

**Test.** `TestAFrontCannotPickOutProbes`, in `test/coverage`.
