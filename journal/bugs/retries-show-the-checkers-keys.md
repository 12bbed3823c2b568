# Retries show the checkers' API keys

**Found by** an independent test of the probes. **It is still open,** and 0.2.0 has it too.

**How it shows.** The checkers' files imitate OpenAI's Python library, which the customers really use. A front refuses a fifth of first tries with 503 and `Retry-After: 2`, and notes each key whose retry has `X-Stainless-Retry-Count: 1` and comes at another time.
In two runs of two it found all three checkers' keys, and no customer's. It then answered all other keys itself, and coverage held.

**Cause.** A probe draws its habits anew at each try: one in eight ignores the server, one in three gives up, and no try is the last. That is so that a front cannot serve only the customers who have such a habit. But a real key belongs to one program, which has the same habits every time.

**Why it is not fixed.** To reset the count after an odd pause would stop this front, and not one that watches who gives up. Each line of the file needs habits of its own, and the checkers then need enough keys to cover all customers' habits. Neither has been tried.

**Test.** `TestASecretProbeRetriesAsItsLibraryDoes` is expected to fail.
