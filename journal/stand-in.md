# The stand-in under format version 2

**The problems.** [The first design](replay.md) committed each token's batch size. Sizes from 9 to 256 all round alike, so an attack put seven bits in each, and carried 28 KB to a colluding checker
in an opening that matched. An answer that was cut short had no hash of the state at all. And the stand-in only ever said random words, so no client that uses tools or schemas could be tried against it.

## Metadata: one byte for each token

Two bits are the depth class, which is all that the arithmetic takes from the batch. Six are from a running hash of the logits, and a complete answer ends with a 32-byte hash of the state.

- Changing any byte of a matching answer's metadata, to any other value, makes it a mismatch. That leaves the class: three choices, or 1.58 bits a token, and 6.5 KB in the longest answer where there were 28.
  Only a batch-invariant model could have none, and the stand-in is meant to have a GPU's problem.
- With every weight scaled by 1.0001, 91 of 100 answers of ten tokens kept their text. Cut short, so without a final hash, all 91 were caught by the six bits. (Tokens after the fourth [now have two](format.md#what-we-got-wrong).)
- The old checksum added a head's logits as floats, where a small change can be rounded away. The new one adds their bits.

## Tools and schemas: a script, made before the first token

A real engine masks the tokens that its grammar forbids. The stand-in's 256 words have no braces or digits to choose from, so it works the other way round. When it reads the prompt, it turns the schema into a list of parts:
fixed text, a choice among a few values, or a run of words. Each token then fills in a little of the current part.

We did not walk the schema token by token, because a client would then decide how long a step takes, and every other request in the batch would wait. Made beforehand, and outside the workers, the script has a fixed budget.
The price is that the value's shape comes from the prompt and the seed, and only its contents from the tokens.

A schema that exhausts the budget is rejected. The alternative was to answer `{}`, which a client would take for a valid answer. The worst schemas that we wrote (a loop with 5,000 branches, one that doubles 25 times,
one 4,000 deep) are rejected in 13 to 14 ms, and one of 3 MB in 62 ms (`go test -bench Hostile ./lab/model`, on a busy AMD EPYC VM).

Stop strings are left out of what the network reads, as they are for a real model. Otherwise adding one would change the whole answer, and nobody could see it cut one short.

## What a plain request costs

The main number is measured with this model, so it should cost what it did. A prompt that has only messages is never parsed.

Run one after the other on a busy machine, the new engine first seemed 7% slower than the old, and then faster. So we ran both at once, pinned to one core, and compared their CPU times
(`taskset -c N model.test -test.run XXX -test.bench Engine/pace=0/open=256 -test.benchtime 10000x -test.cpu 1`).

| Version | CPU against version 1 |
|---|---|
| A multiplication in the hash for each logit | 1 to 2% more |
| One for each head | 2 to 3% more |
| The same, and the index of the best choice is found only for greedy decoding | 1 to 2% less |

**A wrong guess:** we blamed the hash, and making it cheaper changed nothing. A profile put the difference in the calls that now write each token. The last row makes up for those, and gives the same bits.
The network and its arithmetic are unchanged.
