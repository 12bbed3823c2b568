# The nonce at the end of the prompt

Partly replaced by [format-rates](format-rates.md): `prompt_work` may now stand beside `late_nonce`, and earns nothing there.

[Credit needs a nonce](compute.md), and an outside engine read it at the start of the system message. So with compute accounted for, engines computed 100% of a conversation's prompt tokens, where 14% would do.

| Option | Result |
|---|---|
| A last system message | Not built. Many templates drop it, refuse it or move it to the front |
| A last message from the user | Not built. After a tool's result it breaks templates that demand alternation, and ends an agent's turn |
| The old line, with 16 hexadecimal digits, moved to the end | Not built. By estimate it is 18 tokens, and a call of the benchmark has only 166 new ones |
| **A comment of ten letters, at the end of the last message from a user or a tool** | Kept. About 12 tokens on SmolLM2 |
| A line in a raw completion, or in text to embed | No: it would change what the client asked for. Those earn nothing |

The profile says `late_nonce` in `accepts`, so no encoding changes, and earlier profiles keep their line.

## Measured

`tapseal bench-fleet --token-work N --rounds 1 --seed 7`, with four llama-servers, two gateways, six calls in a conversation and answers of 128 tokens. Each row is one run.

| Model | Sent, pinned | Computed, pinned | Computed, audited | Last answers | Without those, against pinned |
|---|---|---|---|---|---|
| SmolLM2, `--clients 8` | 49,058 | 7,988 | 13,754 | 5,120 | 1.081 |
| wordnet, `--system 200 --words 40` | 87,691 | 15,008 | 26,019 | 10,240 | 1.051 |

All 12 verdicts of the second run matched. The first gave up waiting for its audit, so it shows only the counts. A repeat showed why: the checkers' one server fell seven epochs behind. The command now draws half as many samples, and waits while verdicts come. That has not been seen to finish: on four cores shared with other tests, we stopped it 20 epochs behind.
Throughput was 0.77 and 0.67 of the pinned side's. That says little: the servers, the checkers' server and the cluster shared four cores of a busy machine.

## The credit that is lost

All of the prompt's. Only the line and the template's few closing tokens follow the nonce, and no replay can check what else was computed.
A profile without `prompt_work`, which was the default, loses nothing. With `prompt_work` equal to `token_work`, the first run would have earned for 55,798 tokens, and now earns for 6,144. That is 11% of the credit, for 36% of the work. The 13,754 prompt tokens that it did compute are unexplained.

## New cheats

- **Earn for a cached prompt.** An accord refuses `prompt_work` beside `late_nonce`.
- **End a chat so that the template drops the line,** and answer from a cache. `engine profile` tries 14 endings, with and without tools and with two nonces each, and refuses a template that gives the same state twice. That is no proof: whoever agrees to a template must still read it.
- **Ask for the likeliest tokens, and commit an earlier answer.** On llama-server, 20 nonces gave 20 different states.
- **Keep every answer to one prompt, until a nonce recurs.** The line has 47 bits. After a year at 40,000 requests a second, 0.9% would recur.
