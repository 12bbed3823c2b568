# Users whose first message was the same could read each other's later ones

**Found by** a review of the documented limits.

**How it showed.** An application with one key begins every chat with the same example. All its users then had one salt, and so could guess each other's text piece by piece.

**Cause.** A salt was a function of the request. Any such function that keeps a conversation's cache is also open to whoever knows that conversation's start.

**Fix.** With no `cache_salt`, the salt also has a random number, which a call passes on to the first that continues it. Any other gets a new one. Gateways share that with their placements. So a stranger gets one guess for each call, or one at each gateway if it outruns the news, where reading takes hundreds. In our first version a changed last turn left the old one valid too, and an independent test forked a lineage into many guesses. Now only a lineage's latest call can be continued. Hiding `cached_tokens` would have left the time.

**Cost.** A conversation that branches, or edits an earlier turn, is read again in full. So is one that its gateway has forgotten. Each prompt is hashed once more, and the table of placements forgets about twice as fast.

**Test.** `TestAPublicFirstTurnGivesAStrangerOnlyOneGuess`.
