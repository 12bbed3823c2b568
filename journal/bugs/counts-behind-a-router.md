# Counts of tokens got no verdict behind a router

**Found by** a reading of [the traces of counts](numbers-need-no-replay.md).

**How it showed.** A checker's engine stood behind a router that passed on counts, but not `/tokenize` or `/apply-template`, or that dropped a count's token ids. Every replay of a count failed, so its challenge had no verdict, and counted as bad.

**Cause.** A count's trace hashed the tokens' ids, and a replay that could not get them had to fail, or its checker would have been named as lazy.

**Fix.** A count's trace asks nothing more of the engine. A count shows nothing of the weights, and costs almost nothing to replay, so its tags need not prove a replay.
It still has tags, since a vote without any would tell the office that its sample was a count.

**An upgrade.** Two checkers may have voted with the ids before it, and would then name the third. So each exchange now says whether an earlier release committed it, and those keep their traces.
A mark in the vote that excuses it from the comparison would have let us delete that code. But two votes by one checker are compared with no seal at hand, so a lazy checker could have used the mark in any epoch.

**Test.** `TestACountIsReplayedBehindARouterThatGivesNoTokens`, on llama.cpp, and `TestACountIsReplayedThoughAProxyDropsItsTokens`.
With a count's trace asking for its tokens again, the second failed.
