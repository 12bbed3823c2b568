# Attacking the newest features

A separate check attacked rejections as mismatches, the new sampling settings, model updates, the one HTTP/1 server, explanations, refusals, the Python package and the idle worker.

## What broke

**An overloaded replay engine could accuse.** llama-server gives status 500 to every running request when a batch fails, and we took any 500 for a rejection of the input.
With `--kv-unified`, a server passed its known answers, and then four replays of 900 tokens filled its cache. All four came back as impossible. A checker needs that twice, which a backlog of long samples can give.
A proxy's bare 400 or 500 counted too, and one that fails only large bodies would pass the known answers every time.

| We could | But |
|---|---|
| List the errors that an input causes | vLLM says only "Internal server error" for a grammar that leads nowhere, and templates word their own |
| Demand that both rejections come at the same token | A failed batch often comes before the first |
| **List the errors that a whole batch gets, and believe only the engine's own JSON** | A new wording will be missed, which [the limits](../docs/limits.md#answers) now say |

**One client's schema could disable a checker's vLLM.** By default vLLM picks a grammar library by the first schema after a start, and keeps it. A replayer does not notice a restart that fails no job.
So a sampled schema with `multipleOf` moved a fresh server from xgrammar to guidance, and it then replayed ordinary schemas differently. A known answer caught that, so the checker would have abstained until its engine
was restarted. Nothing ensures that one catches it for another model. The recipe now names the library.

## What held

| Attack | Result |
|---|---|
| 240 mixtures of extreme `top_k`, `min_p`, penalties, temperatures and `enable_thinking`, on llama-servers with four slots and with one, and on vLLM in batches and alone | The same bits or the same rejection, and no crash |
| 65 prompts on both sides of the context's end, with a `max_tokens` of 4,096 | The same |
| 24 swaps of a model's weights with its alias's, under load, each with one node killed or paused across the change | No mismatch in about 1,300 challenges. Twice, a paused tap served the old weights for up to 0.7 s after it woke |
| The four fuzzers of connections, heads and frames, for 40 s each. One compares with `net/http` | Nothing |
| 153 more shapes of idle work, up to a width of 16,384, against the portable kernel | The same bits |

These were only read, and we found no hole: another profile's credit; a refused body taken for a request; duplicate names in `chat_template_kwargs`;
verdicts as a way out or as early word of a draw; filling a vault with kept samples; the five new refusals, which give nothing that a false 401 did not; and forged answers in Python.

Two mistakes of an operator's give true mismatches, and the guides now warn of them: caching by `Idempotency-Key`, and changing a live server's weights where its gateway cannot see it go down.
