# Embeddings and many choices counted as neither earned nor unearned

Partly replaced: [unearned time no longer has prices](../open-time.md).

**How it showed.** By reading. Their work stayed unexplained, so enough of them would have given a finding against an honest operator.

**Cause.** The tap estimated unearned time with the rule for credit. That gives 0 for an answer with no generated token, or with more tokens than one context holds.

**Fix.** The estimate allows for both, as far as the request's size and the answer's metadata bear the counts out.

**A second fix.** The tap still counted only the tokens that it had got: none of an unstreamed answer, nor of later choices. Clients that gave up on unstreamed chats left 56% unexplained, with a finding. Such an answer now counts as its `max_tokens`, and so does one that is rejected or over-age.
That limit is often the whole context, so the estimate is capped by how long the exchange was open, on up to 16 accelerators. With all of a fleet's, the cap would never bind.
Embeddings and reranking under a profile with no `prompt_work` counted as nothing. They now take `token_work`, or else that cap.
A chat whose only task is to note its stop string now has a nonce, and earns like any other.

**A third fix.** A profile with no `prompt_work` put no price on reading a chat's prompt, so long uncached prompts gave a finding. Now every such prompt counts as unearned, also if its answer earns.
It counts for its wait until the first output, on up to 16 accelerators, and for at most 100 times `token_work` a byte. Unearned time stays unexplained, so no claim holds that did not, and no accord changes.

| Other way | Why it lost |
|---|---|
| A default for `prompt_work` | It is credit, so it needs the early nonce, which defeats the prefix cache |
| `token_work` for each token | [A real engine](../real-cores.md) ran at about 1% of the peak, so the finding would stay |
| The wait alone | An unstreamed probe of a few seconds would excuse a small site's whole capacity |

The cost is that training beside much traffic may be unconfirmed with no finding. A cheat could already get that, by sending itself seeded requests. New profiles have since got [a price that earns nothing](../format-rates.md#a-price-for-prompts-that-earn-nothing).

**Tests.** `TestUnearnedTimeCoversASlowEnginesTokens`, in `core/tap`. `TestClientsWithSeedsDoNotMakeAnHonestOperatorLookAsIfItTrains`, in `test/cheats`.
