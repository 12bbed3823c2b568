# A small site drew nothing by work

**How it showed.** Sixteen sites with two samples each drew none by work, where one draw over them all had 13. So a cheat on long prompts gained by choosing a small site.

**Cause.** Samples by work were a share of the others, rounded down. A share also thins out where long prompts are common, so a site's mix mattered as well as its size.

**Fix.** Under `volume_samples`, work has a density of its own: 32 KiB, the least that a long prompt counts for, gets as many samples as a request. If long prompts are nine tenths of the work, that is 36% of all samples, where the share gave 30%.
The seal fixes the number, rounded up. The draw's seed then decides whether the last is by work or by request, with the chance of the fraction.

| Other way | Why it lost |
|---|---|
| Round up | A lone long prompt would always be opened |
| Round by the seal's root, or carry the fraction on | The operator could choose or foresee the epochs that draw none |
| No cap but that on all samples | Taps do not limit work, so clients could multiply the audit by `headroom` |

**What remains.** Samples by work stop at `max_samples`, and get only the room that the others leave under the cap on all. The bound still counts an epoch that drew none as all bad.

**Tests.** `TestLongPromptsAreDrawnByWorkAtASmallSiteToo` and `TestASiteCanTakeUpTheSharedDensityAndTheSecondVerifierAgrees`, in `test/sites`.
