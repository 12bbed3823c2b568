# An upgrade got an honest checker named as lazy

**Found by** an independent test of [the new traces](numbers-need-no-replay.md).

**How it showed.** One checker voted on counts of tokens before the upgrade, and two after it. The first got the finding `skipped-replay`.

**Cause.** Counts got a new trace under every profile. Prefixes of embeddings, which got tags, had the same mistake.

**Fix.** Both need a profile with `hidden_bits`, which no earlier release accepts.

**Cost.** Under an earlier profile, a checker can still skip those replays.

**Test.** `TestTheTraceOfALegacyCountNeedsItsTokens` and `TestAPrefixOfEmbeddingsHasATrace`.
