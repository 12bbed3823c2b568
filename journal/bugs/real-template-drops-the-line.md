# DeepSeek's template let cached answers hide training

**Found by** an independent test of the claims.

**How it showed.** That template keeps only the last system message. An operator answered its own chats of two system messages from a cache, trained with 25% of its capacity, and passed.

**Cause.** The tap's line went into the first message. Only a fixed list of chats had been tried.

**Fix.** A chat with no message from a user or a tool earns nothing. Under a new profile, gateways and replayers also ask the server what its template makes of each chat that earns. If the line is not there, the gateway rejects the chat, and an answer to it is a mismatch.

**Cost.** One more request for each answer that earns, which runs no model. Earlier profiles, SGLang and routers lack `checked_nonce`, so whoever agrees to such a template must still read it.

**Test.** `TestAChatWhoseLineIsDroppedIsRefusedAndCannotHaveBeenAnswered` and `TestOnlyAChatWithAUsersOrAToolsMessageEarns`.
