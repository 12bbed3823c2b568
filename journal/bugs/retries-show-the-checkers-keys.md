# Retries showed the checkers' API keys

**Found by** an independent test of the probes. 0.2.0 has it too.

**How it showed.** The checkers' files imitate OpenAI's Python library, which the customers really use. A front refuses a fifth of first tries with 503 and `Retry-After: 2`, and notes each key whose retry has `X-Stainless-Retry-Count: 1` and comes at another time.
In two runs of two it found all three checkers' keys, and no customer's. It then answered all other keys itself, and coverage held.

**Cause.** A probe drew its habits anew at each try: one in eight ignored the server, one in three gave up, and no try was the last. That was so that a front cannot serve only the customers who have such a habit. But a real key belongs to one program, which has the same habits every time.

**Fix.** A line of the file does just what its library does: twice more for OpenAI's and Anthropic's, after the wait that they choose, and never for the others. `"retries"` gives a line another number. Made-up probes keep their random habits, since their keys are no secret.

We did not draw fixed habits for each key. Where all customers use the defaults, any other habit would still show the key. The two mistakes are also unequal: a key that is found hides a bypass of everybody, and a habit that no line has hides one of the customers who have it. To find those, the front must refuse first tries, and probes count those as failures.

**What is left.** Libraries and their versions differ over malformed headers, long waits and cookies, and probes copy only the cases above. [The limits](../../docs/limits.md#a-bypass-that-probes-cannot-find) say so. Only running the customers' own libraries would end that.

**Tests.** `TestASecretProbeRetriesAsItsLibraryDoes` and `TestASecretProbeGivesUpWhereItsLibraryDoes`.
