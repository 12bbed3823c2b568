# A client's `Idempotency-Key` could get an honest operator a mismatch

**Found by** an attack on the engines. The guide only warned of it.

**How it showed.** An API gateway that honours the header repeated its first answer for a second request. That exchange has a seed of its own, so the answer did not replay.

**Cause.** Tapseal's gateway passed the header on, although no header may change an answer.

**Fix.** It no longer does. The other headers name keys, accounts and traces, and ask for no cached answer. A cache that goes by the whole body is safe, since the seed is in the body.

**Cost.** An API gateway cannot use the header to bill a retry once. The link's format is as it was.

**Test.** `TestAClientCannotMakeAnAPIGatewayRepeatAnAnswer`.
