# Accounting for compute

**The nonce's usual place was replaced by [late-nonce](late-nonce.md).**

**The problem.** In one attack, the operator trained a model in the background, served only honest answers, and stayed green. A tap cannot see a job that sends nothing out.
But it can see that the accelerators had no time for one, if all their time is filled with work that can be checked. This entry is about the protocol: what earns credit, and how credit is
recorded, drawn and verified. [formats.md](../docs/spec/formats.md#credit-and-idle-work) has the bytes.

## How idle work is committed

We weighed three designs on paper, and built the last.

| Design | What it needs | Why not |
|---|---|---|
| Messages and records of its own | A second path through retention, the relay, the deadlines and the checkers | Everything that keeps an honest operator from being accused would be written twice, and part of it in the tap |
| One exchange for each unit | Almost nothing | A record for each unit: 170,000 a second for 12,000 accelerators, which is four times the reference load's answers. Longer units would cost the checkers as much more |
| **One exchange, a seed, for up to 1,024 units** | A way to draw one unit of an exchange | |

The results of a seed travel as its piece's *metadata*, and its text is empty. That one choice did most of the work. A piece without text has size 0, so a seed adds nothing to the totals of
requests and bytes. It therefore cannot dilute the samples of answers, use up the volume, or count as traffic, and no code had to be told so. The vaults needed to learn that such a piece is worth keeping, and a code for its finish reason.
The relay needed one comparison changed. The tap gained one file of 80 lines.

Each unit has a fixed place in the results, with zeros if it was not done. A list of numbered results would have needed a rule against claiming a number twice. A count of units done in order would have let one
busy accelerator hold up everybody else's results.

Credit is in exchange records, and not in frames' leaves, so a sample by credit is opened just as a sample by request is. The price is that work earns only when its exchange ends.
An answer that is cut short earns nothing, and work can be held back over a seal: for the seed's expiry if it is idle, and for `max_age` if it is served.

Credit is counted in accelerator-microseconds. Multiply-adds would be the natural unit, but 12,000 accelerators do 2⁶⁴ of them in under two seconds.
Every record grew from 99 to 115 bytes, under every accord, because the lanes' files rely on records of one size.

### 12,000 accelerators

`go test ./test/link -run TwelveThousand -v` plays a gateway with 12,000 idle accelerators of 10¹⁵ multiply-adds a second, all behind one link, against a real tap and three real replicas in one process.
A unit takes 70 ms. The results are made up, and there are no vaults or checkers, so the last three rows are arithmetic. The machine had 32 cores, and was busy.

| | Idle work of 12,000 accelerators | The reference load's answers |
|---|---|---|
| Units, or answers | 170,000 a second | 40,000 a second |
| Records | 188 a second; the tap took ten seconds' worth in 0.6 s | 40,000 a second, and the frames |
| Results for the vaults to keep | 9.8 GB an hour, before the erasure code | |
| Openings for 3,000 samples | at most 49 MB | |
| Replays for each checker | 211 s of one accelerator at its peak, whatever the number of accelerators | |

A frame ends at most eight seeds, so it costs at most nine records for idle work. A gateway that returns seeds early, as one with few accelerators must, makes more frames and no more records in each.
Units of that size need an accelerator at each checker, as the models do. A processor would take hours over one.

## How served work is credited

An operator is free to be its own client. If an answer could come from a cache, it could fill its record with answers that cost nothing, and train. We built two rules against that.

- **A nonce in the arithmetic.** The engine works a random value from the tap into its state before it reads the prompt. No state ever recurs, so every token earns, the prompt's too.
  The tap computes the credit from the token counts, which were already replayed.
- **Credit after surprisal.** The engine is left alone, and only its sampling depends on the tap. A token earns once the tokens before it have had so many bits of surprisal.
  A tap cannot know that, so the engine claims a number and the replay checks it. The prompt never earns.

The second is in [experiments/surprisal](../experiments/surprisal). It was built as far as the claim and its verification, in one process, and never put into a tap.
`go run ./surprisal` there prints these tables. They are seeded, and do not depend on the machine.

The share of its arithmetic for which an honest operator gets credit, on 2,000 reference requests. The transformer's row has the same answers, priced so that a token of the prompt costs as much as a generated one.

| | Nonce | After 0 bits | 8 | 16 | 32 | 64 |
|---|---|---|---|---|---|---|
| `nano`, temperature 1 | **99.06%** | 98.43% | 97.60% | 97.05% | 95.96% | 93.71% |
| `nano`, temperature 0.7 | **99.06%** | 98.43% | 97.52% | 96.89% | 95.64% | 93.02% |
| `nano`, temperature 0.2 | **99.06%** | 98.43% | 96.01% | 93.93% | 89.63% | 80.75% |
| A transformer, temperature 1 | **99.89%** | 15.12% | 14.99% | 14.91% | 14.74% | 14.40% |

The share of its credit that a cheat gets for nothing, if it sends itself one prompt and has cached the states of 2,000 answers:

| Temperature | Nonce | After 0 bits | 8 | 16 | 32 | 64 |
|---|---|---|---|---|---|---|
| 0.001 | 0 | 99.96% | 60.26% | 0.00% | earns nothing | earns nothing |
| 0.02 | 0 | 32.16% | 12.47% | 0.19% | 0.00% | 0.00% |
| 0.2 | 0 | 3.00% | 1.08% | 0.01% | 0.00% | 0.00% |
| 1 | 0 | 1.01% | 0.21% | 0.00% | 0.00% | 0.00% |

Under either rule, none of 2,000 tries earned by giving one answer to two requests, or by sending an old seed as the client's own. Nor did idle work from an old seed, or one unit handed in as two.

**We kept the nonce.** Sixteen bits are enough against this small cache, but a cache of a billion answers needs more than 30. At 32 bits an honest operator at full load already has 4% unexplained, and with a real model 85%,
since most of its arithmetic is in reading prompts. Our adapter also folds seeds to 31 bits, so more surprisal than that would be an illusion.

We had expected the choice to turn on which engines each rule suits, since the nonce seemed to need an engine of our own. It does not: the adapter puts it at the start of the system message.
What the nonce does cost:

- **Prefix caches.** An operator must read every prompt whole. In the reference load, shared system prompts are at most a tenth of the prompts' tokens. Long conversations would lose far more, and we have not measured that.
- **It changes the answer.** So a request with a seed, or with a temperature of 0, gets no nonce and earns nothing. An operator with much such traffic has a larger shortfall, and any client can cause that.
- **An outside model sees it**, as one line. Whatever the chat template puts before the system message can still be cached, so `prompt_work` is safe only if the tools come after it.

The 0.94% that the nonce loses on `nano` is rounding. An exact credit in a public record would give away both token counts, so it is rounded down to four tokens.
Rounding at random to a coarser step would have hidden more and lost nothing on average, but could then state more work than was done.

## What we got wrong

At first the known answers all had seeds, so none had a nonce. A replayer that ignored the nonce would have passed them, and then accused an honest operator of every answer. A profile that earns must now have a *salted* known answer.

A review found two ways to earn without the work. An outside engine committed only each chosen token's log-probability, which is exactly 0 when the model is certain, so such an answer could come from a cache in spite of the nonce.
That was shown with a scripted server, and not with a real model. And a tap took the open epoch, and so the rate, from one replica's word. Both are fixed.
The review also tried to skip the start of a long prompt, in the hope that the stand-in's cell forgets it. It does not: reading only the last 16 to 4,096 of 8,000 or more blocks never gave the same state.

## Answers that earned for nothing

That was not enough. An outside review trained with 80% of the capacity under a compliant standing that said "at most 0.139%", and with 73% behind llama.cpp. Every answer was true.

- **Cycles.** `top_p: 0` is greedy decoding that still has a nonce. The nonce entered the stand-in as a constant, and positions repeated every 61 tokens. So the whole state soon repeated, and the remaining steps could be looked up.
  In our own version, 47 of 60 answers of 32,768 tokens fell into a cycle within 2,500. They took 4.9% of what they earned, failures included. The table above says that a cache gets nothing under a nonce: it looked across answers, and never within one.
- **Silent tokens.** Credit followed the engine's count, and the commitment followed its log-probabilities. llama.cpp reports none for text that a stop string holds back. We had written that such tokens are covered "through their effect on the next", but there need be no next.

The two have one cause: the operator chooses the requests that earn, and will find the cheapest. So we closed each, and then stopped relying on there being no third.

| Change | What else we weighed |
|---|---|
| The stand-in's row of the position embedding is a hash of the nonce, the prompt and the step | Refusing credit for `top_p: 0` fails, since a temperature of 0.0001 also earns. We first read the embedding from any offset, for 11 bits a step and not 6. The known answers then missed a wrong weight at its edge, and a test said so |
| A token earns only if it has metadata, and a prompt only if such a token follows | The adapter could have lowered its count, but clients are shown that count, and each new adapter would have to get it right. The tap already knows the metadata's size |
| Answers explain at most `served_cap` of each epoch, and the claim also states what no idle work proves | Crediting no answers is the soundest, and is `served_cap = 0`. But an honest operator's budget must then hold its whole load, and so a quiet one could train with that without even needing a shortcut |

`BenchmarkToken/nano` in `lab/model` took 665 to 754 ns before and 651 to 780 after, in five runs each, in turn, on one core of a busy AMD EPYC VM.

Attacking the fix found three smaller shortcuts, by reading. A prompt earned even if no token was committed. The stand-in's first block multiplied a state of zeros, which is 5% of a tiny answer. And only the state after a prompt's last block was committed,
though `nano` sometimes forgets early blocks, whatever we wrote above. Now the state starts from the nonce, and every block's result is hashed. Cut and unended answers earn nothing, and the stand-in counts no stop string as prompt.
What an outside engine's chat template puts before the nonce can still be cached. Only the cap limits that.

### The two figures

Taps sign one more counter, the credit of idle work. There is still one draw over all credit, and so one bound on how much of it is bad. Each figure subtracts all of that, so both hold together at 95%.
The bound is an amount, so a flood of free answers that draws the samples away from faked idle work only makes it larger. A second draw for idle work would be a little tighter, but needs another total in every record.

`other_work_hours` said what "can have gone to anything else", which an unknown shortcut would make false. It now starts from the unproved hours, and so includes serving.

### The default cap

A shortcut that makes answers free hides the cap plus the budget. An honest operator is over budget once its load earns more than about that. So one number trades the two, and it should sit just above the expected load.

An imitated accelerator is meant to carry 100 reference requests a second, which was 55% of its rate. A cap for that would let 60% of the capacity train unseen, and a cap of 30% would have turned that honest load amber.
The rate is arbitrary, so we doubled it, and set the cap at 30%. That doubles the processor time of idle work. A real accord has no default: left out, the cap is 0.

| [The drills](runs-of-the-drills.md#an-honest-operator-and-cheap-answers), with a cap of 30% | Trained | Unexplained | Unproved |
|---|---|---|---|
| Honest, 100 requests a second | 0 | 1.04% | 28.32% |
| Honest, 170 | 0 | 16.90% | 46.90% |
| `cycles` | 69.91% | 77.38% | 80.10% |
| `cycles`, with periodic positions put back, to stand for a shortcut that nobody knows | 69.82% | **47.02%** | 77.02% |

In the last row the unexplained share is 23 points below the truth, and the claim is still unconfirmed. With no cap either, a test's cluster stated 5.3% for 70%.
Behind llama.cpp, with no cap, 70.0% trained and 72.2% was unexplained. With every counted token earning again, 36.5% was.

Our first cheats did not reproduce the attacks, which showed only when we took the fixes out. Batches of one gave a cycle in 18 answers of 60, since they round differently. And llama.cpp sometimes spends the first eight tokens on white space, so that a later one shows.
