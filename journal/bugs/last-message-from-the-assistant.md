# Chats that ended with the assistant were refused on llama.cpp

**Found by** an independent test of the APIs.

**How it showed.** A request for one token after 346 bytes from the assistant got 400 or 429. So did a count of such a chat with tools.

**Cause.** The server repeated the message, which counted against the limit on the answer. And a rule that protects the sampler was applied to counts, which sample nothing.

**Fix.** `llama.cpp/3` tells the server to continue the message, and it then does not repeat it. Counts skip that rule.

**Cost.** Under a new profile, an answer no longer begins with the client's own words, as it does not from Anthropic.

**Test.** `TestLlamaCppServesChatsThatEndWithTheAssistant`.
