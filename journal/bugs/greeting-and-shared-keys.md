# A greeting, or a shared key, let strangers read each other's prompts

**Found by** independent tests of fleets and of the guards.

**How it showed.** With 15 guesses and `cached_tokens`, a stranger read three secrets of another's first message. With a greeting, two equal profiles also got 60 and 0 of 60 conversations.

**Cause.** The first turn ended at the assistant's first message, so it could lack all of the user's text. And any key or project switched that guard off, though many people may have one.

**Fix.** The first turn reaches through the user's first message. Conversations share a cache only if they agree that far, unless the client gives a `cache_salt`. `user` and its like divide it further. They do not lift the guard, since whoever has the key can send any name. The lot for a profile covers the client too.

**Cost.** A system prompt is read once for each conversation, unless the client gives a `cache_salt`. A first message that is a public example still protects nothing.

**Test.** `TestOnlyACacheSaltLetsConversationsShareACache`, `TestEachAPIsNameForAUserReachesTheGateway` and `TestChatsThatBeginAlikeAreSharedAmongProfiles`.
