# Storing repeated text once

## The problem

96% of [an agent's prompt](agents-load.md) was sent before. The vaults stored [13.5 bytes for each new one](baseline.md).
The budget is 1 for each new byte, answers included, and 0.01 for each repeated one. The engine also waited for the vaults
before it read a large prompt, and chats waited behind such prompts in each vault's one queue.

## The design

Gateways cut a tenant's prompt into chunks, store the new ones as packs with a recipe, and tell each other of their packs.
[Three rules](../internal/operator/shard/shared.go) in the vaults keep a recipe's sources. Large requests have their own
stream to each vault, their own files and their own syncs. The engine starts at once, and its output stays out of frames
until the request is confirmed. Taps, frames and evidence did not change.

## Options

Figures marked † are from a prototype, on six synthetic conversations. They are shares of the budget.

| Question | Chosen | The others |
|---|---|---|
| Who knows the chunks? | Every gateway | An index for each link: 6.4†. Asking a tenant's home gateway adds a round trip to each call. Passing names through the vaults adds work to their write path |
| Where to cut? | At messages, then at about 1.5 KiB | 0.79† with cuts at messages, 0.89† without, and 1.77† with chunks of 8 KiB |
| How long is a chunk used? | 20 minutes, in at most four whole epochs | 60 calls 0.79†, 30 calls 1.04†, 15 calls 1.44†. Always four epochs would keep text for hours |
| Which clock? | The oldest epoch that a vault can still open, sent in its acknowledgements | Gateways do not know the open epoch. This clock also stands still when pruning does, and follows any holding of epochs with no further rule |
| How are sources kept? | A floor in each vault | Counts of references need agreement. A list of sources in each shard's header would be stored nine times |
| Where does a refused recipe go? | Whole, under the same block numbers in another stream; readers try both | A new kind of origin would change the frames, and a renewal's origin is fixed before its outcome |
| Whose files? | A second series | In one series, chats would stay as long as chunks. Moving chunks out later would write them twice |
| Requests with no credential? | Share nothing | Behind a proxy that strips keys, every customer could time guesses at every other's text |

## What each change gained

`go test ./internal/operator/retention -bench AgentsCall` retains 270 KB of source code, 4% new. The machine's load was
50 to 130 on 32 cores, so compare only the rows. Each includes 0.23 ms for the transcript's hash, which runs while the vaults write.

| | ms a call |
|---|---|
| Stored whole, as before | 2.8 to 3.1 |
| Recipes, named by GMAC | 1.15 to 1.28 |
| Trying first the chunk that followed last time | 1.01 to 1.05 |
| zstd's fastest level, not kept, since packs stay long | 0.92 to 1.00 |

By its profile, writing the recipe takes 0.74 ms: 0.31 to compress, 0.27 to cut and name, and 0.10 to plan.

| Load of agents | Stored in the folders of shards, as a share of the budget |
|---|---|
| One long epoch, four links and gateways (`TestAgentsStayWithinTheStorageBudget`) | 0.62 |
| Three lifetimes, with time scaled by 60 (the same test) | 0.69 |
| Real processes: epochs of 18 s, pauses of 1 s, 8,066 calls in three lifetimes. A vault was wiped midway, and all 960 challenges matched | 0.66 |
| One link at 50 tokens a second and 6 calls a second, for 200 s of the fake clock, without indexes | 1.03 |
| The same, once renewals cut the answer into chunks too | 0.97 |

In the last row, over a third is frames of about 30 tokens. A quieter link is worse: 6 calls a second over eight connections
stored 1.8 times the budget on real processes, reserved room included. That is the old cost of small frames.

`tapseal bench` also counts the copies of drawn samples, which are not shared: about 0.4 MB for each of these, until its verdict.
At 40 calls and 20 samples a second they were 14.7 of its 15.5 bytes for each new byte. It now shows them apart.

## Wrong guesses

- **Every tenant's prompt of 16 KiB should be a recipe.** At 20,000 plain chats a second, the long ones added 1,900 syncs a
  second, and 40,000 collapsed. Below 64 KiB a prompt is now a recipe only if half of it has been seen before.
  That costs agents 0.02 of the budget. The runs on real processes came before it.
- **The first rule needs a lock around check and write.** It does not, if the vault stores the recipe first. That lowers the
  floor, and the check comes afterwards.
- **With that rule, a source may be on any vaults.** The simulation refuted it: a vault that is a source's home and not the
  recipe's prunes the source. Names now depend on the placement.
- **Repair can skip what any peer's floor has passed,** as it does with watermarks. That peer may lack the recipe.

## Checks

| Planted loss | The vaults' simulation | A scripted cluster | The explorer and the soak |
|---|---|---|---|
| Rule 1 | caught | reveals missed | caught by both |
| Rule 2 | caught, in two forms | reveals missed | caught by both |
| Rule 3 | caught, in two forms | reveals missed | caught by both |

The explorer and the soak judge by verdicts, and lose one vault's data at a time. Rules 1 and 3 cost a verdict only after several, so each has a scenario of its own.

## What is left

- A pack that rots on more vaults than its code can spare spoils every call that used it. The alarm [may have to wait until the recipes are read](bugs/old-source-lost-in-silence.md).
- One tenant's packs go to nine vaults, however many there are.
- Vaults' sections of indexes are searched in order, and each call is a segment. Repair at 1,875 calls a second [proved dear, and was changed](agents-at-a-site.md).
