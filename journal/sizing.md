# Sizing a site

**The problem.** Capacity was planned from one worked example, and nothing sized the checkers' engines. `tapseal size` now works both out, from the costs at the top of [size.go](../internal/cli/size.go).

## The costs

Each row is one run of `tapseal bench --http2 --peers none --duration 5s`, on a quiet VM of 32 AMD EPYC cores, at `08042ab5`. Paced rows have `--interrupt`. The figures are each role's busy cores, in all.

| Flags | Taps | Gateways | Vaults | Replicas |
|---|---|---|---|---|
| `--pace 50 --rate 400` | 1.26 | 0.76 | 0.73 | 0.83 |
| `--pace 50 --rate 2000` | 3.06 | 1.89 | 0.78 | 0.90 |
| That, with `--load=--prompt-scale=6` | 3.11 | 2.48 | 1.35 | 1.02 |
| `--pace 0 --rate 20000` | 2.77 | 3.51 | 1.08 | 0.95 |
| `--pace 0 --rate 30000`, for 6 s | 3.87 | 5.39 | 1.41 | 1.22 |
| Not fitted: `--pace 50 --rate 1000 --taps 4 --load=--prompt-scale=2` | 1.80 | 1.28 | 0.97 | 0.87 |
| Its prediction | 1.59 | 1.04 | 0.44 | 0.46 |
| The same, counting at least eight links for all but taps | 1.59 | 1.27 | 0.80 | 0.86 |

The first two rows give the cost of a link, the third that of a prompt's token, and the unpaced ones that of a request. The rest of the slope is an answer's tokens.

**We guessed that fixed costs follow the links.** For the shared roles they follow the rounds, so four links cost what eight do. The last row was fitted after we saw that, and no further run has checked it. Nor has the command been checked on many machines.

**A real engine's stream is most of a gateway's cost.** In front of llama-server, on a busy Intel VM, a gateway took 90 µs a token at 1,700 tokens a second, in one run. Its adapter and HTTP had 56% of the profile's samples, so the command adds 50 µs. A busier gateway wakes less often for each token, so that is probably too much. The stand-in's own cost is left in too.

The checkers' engines are sized by arithmetic alone, from the speeds that the user gives. Follow-ups, agents' shared prompts and a release schedule are left out.
