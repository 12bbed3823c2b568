# A rate for each number format

Partly replaced: [unearned time no longer has prices](open-time.md).

**The problem.** An answer's multiply-adds were divided by the int8 peak. A model in bf16 can reach only half of that, so half of even a perfect engine's time was unexplained. One core measured 3.67, 1.83 and 0.92 × 10¹¹ in int8, bf16 and fp32.

| Rule | An honest, half-busy H200 leaves, by arithmetic | A cheat can also hide |
|---|---|---|
| Multiply-adds at the datasheet's int8 rate | 58% | nothing |
| **Multiply-adds at each format's best measured rate** | 37% | what better kernels gain |
| Each token at its least time in a batch of 256 | 21% | that, and 16 points |
| Each step at the least time for its declared batch | 13% | all 50 spare points |

The last two print less and prove no more. On a core, four declared batches of 2 that ran as one of 8 gave the same bits, and earned 2.6 to 2.9 times their cost.

Scaling `token_work` would have needed no code. But a fact about the model would then hide one about the hardware, and new cards would need new profiles. So the accord has the rates, and a profile names its format among its features, which changes no encoding.

## A price for prompts that earn nothing

A prompt with no price [counts as unearned](bugs/tasks-left-unexplained.md) for its whole wait, on up to 16 accelerators. By arithmetic, three chats a second on each card, with first tokens after 0.1 s, then excuse five times the capacity. Training could never give a finding.

| `prompt_work` by default | Result |
|---|---|
| 0 | The above |
| As credit | It needs the early nonce, which defeats the prefix cache |
| **As a price that earns nothing** | Chosen. A prompt excuses at most `prompt_work` for each byte, at its format's rate |

The default is `token_work`, which is too high by the output layer: 134 million against 106 for SmolLM2. With about four bytes in a token, that covers an engine that reads at a quarter of its format's peak.
A slower one has the rest in its measured budget, as it has for generating, or its parties set `prompt_work` to 0. Long cached prompts still excuse far more than they cost. That can withhold a finding, but never confirms the claim.
