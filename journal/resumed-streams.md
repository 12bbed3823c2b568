# Resumed streams

**The problem.** A gateway that was killed cut all its streams: 41 of about 180 open on four links. So did one that hung, or an engine that died. An agent's turn can last minutes.

## A lost gateway

| Option | Result |
|---|---|
| Move the exchange | Not built. Its record names one connection, numbers must rise on each, and vaults divide reveals by connection |
| **A second exchange, with the same salts, date and profile** | Chosen. No format changes, and the gateway does not know that it is a second |
| Resume also when a gateway says `overloaded` or `rejected` | Not built. Those count against no budget, so the operator could double any honest answer in the draw, and no client would notice |

The transcript's hash of the text so far is the proof that the start came again, so an ordinary piece costs one more test of a flag. The metadata is not compared: each exchange is drawn and replayed alone.
The same `exchange` value begins again. Copying it would have had to forward the client's cancellation and its last receipt.

[Receipts](raw-receipts.md) were designed to span two exchanges, and did so with no change.

**What a cheat gets.** The seed, the profile and the text so far are fixed, so no second try. A pause was its choice already, without a schedule. The second count of the prompt's tokens would have been 20 more bits, and is ignored.
Each first half with output counts against `abort_budget` and `unanswered_budget`, as before: by default, 100 answers and 1 MiB a second on a link. That bounds what it can add to the draw. What is new is that its clients see no errors meanwhile.
Only the whole answer earns. The repeated work is unexplained.

## A dead engine

| Option | Result |
|---|---|
| The tap begins a second exchange | Not built. Clients can crash engines, so that cannot be charged to the operator, and would be the unbudgeted doubling above |
| **The gateway splices two servers into one exchange** | Chosen. An operator could always do so unseen, so there is nothing to count |

Here a wrong splice would be a mismatch, so the gateway compares the metadata too. It needs a second server of its own: one gateway for each server resumes nothing.

A fatal request [cannot be told from the others](../docs/operate/fleet.md#resumed-answers), so these were the choices of server.

| Option | Result |
|---|---|
| All to the pen | Not built. The innocent die a second time beside the fatal one |
| Any server | The fatal one kills the innocent that moved with it. With two servers, it takes both |
| Never the last server | Not built. Two servers would resume nothing |
| **Suspects to the pen, and never to the last server; the rest elsewhere** | Chosen. With 3 or 8 imitated servers, a fatal request costs no other its answer |

The price is that with two servers, a call that was still queued gets 429. A client's fatal request now kills two servers and not one, until [it is confined](../internal/engine/crashes.go).

## Measured

All on four cores of a machine whose load was in the hundreds. The longest wait for text, in seconds, one run each:

| Tokens so far | `steady` at 50 a second, gateway killed | The same, paused | llama-server's test model, engine killed | The same, gateway killed |
|---|---|---|---|---|
| 10, or about 30 on llama-server | 0.23 | 3.5 | 0.04 | 0.06 |
| 100 | 2.1 | 5.3 | | |
| 1,000, or about 750 | 20.1 | 23.3 | 0.62 | 0.43 |

`tapseal load --model steady --rate 100 --pace 200` over HTTPS got all of its 1,050 answers in each of three runs, with every receipt sealed and every sample a match. The gateway was killed, paused and stopped, and 105, 125 and 25 calls moved.

We sent seeded requests twice, with choices, log-probabilities, stop strings, tools and penalties, and killed a server the second time. With one of three llama-servers, 8 answers or choices were resumed. With the core process of one of two vLLMs, 4 were. All were the same as before.

The tap's processor seconds for 9 s of load at 50 tokens a second, with the builds in turn:

| | Before | After | Peak memory |
|---|---|---|---|
| 150 chats a second | 4.39, 4.47, 4.38 | 3.67, 4.40, 4.71 | |
| 25 agents' calls a second | 2.02, 2.16, 2.15 | 1.90, 2.20, 2.21 | From 70 MB to 113 |

So any cost is below the noise, which is about a tenth. With 790 open calls of 3.5 MB, or 2.7 GB, the tap kept 805 MB of them, and took 1,363 MB at most.
[We had expected](large-prompts.md) to keep all 4 GiB of open requests. That would need about 6 GB in a sealed box, where a link with 600 open agents' calls needs 170 MB.

## Reading the start as a prompt

Not built. It would turn the 20 s into the time of a prefill, but:

- It helps little when a gateway is lost. The token ids die with it, and the second exchange must commit each token's hash again, which comes from the log-probabilities of decoding.
- For a dead vLLM, the plugin would have to restore the sampler's generator, the penalties and the grammar. The API server's detokenizer and its parsers of tools and reasoning have state too, in another process.
- Nothing would then be compared. Today a difference is an error. There it would be a mismatch against an honest operator, so it needs the engine soak on every feature first.

## Wrong guesses

- At first a call failed at once if no gateway was serving. But a gateway that waits for its vaults looks dead to `pick`, and the tap's relay may stop meanwhile. So a gateway's death during such an outage cut streams that would otherwise have waited. They now wait as long as those do, while any gateway is still heard.
- A resumed exchange keeps its age, so the list of open exchanges is no longer in order of age. `expire` would have noticed it late, and could then have closed its connection.
