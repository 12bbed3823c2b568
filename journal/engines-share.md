# How much of the capacity may serving take?

**The problem.** An honest site under seeded load and a trainer behind a cache [leave the same record](rule-sets.md#open-requests). Any rule that reads only the record accuses both or neither. So the honest site must be able to stay out of the range that is accused.

| Option | Result |
|---|---|
| Give `serving_percent` a default | Only moves the bug. On a load that leaves 26% missing, 10 accuses both sites, and 30 accuses neither until the load grows |
| Redefine `serving_percent` as the engines' share | It changes the rule of accords that are already signed. And its arithmetic counts open time twice: with a budget of 72% and a share of 50%, no training is ever graded |
| Limit only the requests that earn nothing | An answer is known to earn nothing only when its client hangs up. A batch of long ones has by then taken seconds |
| **A new term, `engine_percent`, that the operator keeps to** | Chosen |

Under it, three things that used to add up share one limit: the budget's part for open requests, the excuse for them, and answers' credit, within the cap or beyond it. With a quiet budget of 10% and a share of 40%, a trainer with requests open throughout is `over-budget` once idle work falls below half.

| On the fake clock, one imitated accelerator, a share of 35% | Missing, within 3 points | Grade |
|---|---|---|
| Honest, 10 seeded requests a second | 26% | `unconfirmed` |
| Honest, 100 a second, which is over twice the whole capacity | 35% | `unconfirmed` |
| A cache, and 25% of training | 25% | `unconfirmed` |
| A cache, 100 requests a second, and 45% of training | 45% | `over-budget`, with findings |

On real processes, on three shared cores, in one run: 100 reference requests a second passed with 1.1% unexplained, and a p99 of 53 ms. Then 64 clients with seeds left 36% missing in the worst epoch, and the grade was `unconfirmed`, with no finding.

**Why 35% under `tapseal up`.** One accelerator must carry 100 reference requests a second, which take 28%. Each further point hides a point of training. The imitated engine may run 0.1 s ahead of its share. A longer lead would let a flood exceed the budget in three short epochs in a row, which counts.

## Tests that changed

| Test | Change | Why |
|---|---|---|
| The expected failure about seeded clients | Replaced by the table above | It asserted that two sites have the same figures, and also different grades |
| `TestVaultsThatAnAbsentOfficeFilledGiveNoFindingOfCompute` | Keeps the terms that it had, which are no longer the default | It fills the disks before any draw is late. That is the record of a cheat that says its vaults are full, so it must give a finding under a share. The next test now runs on default terms too |
| `TestTheDefaultCapLeavesRoomForAHundredAnswersASecond` | One gateway | On the fake clock each gateway has its own half of the hardware, and 35% of a half is too little. Under `tapseal up` they share it |
| Those of `standing` that test the older rules | Their accords have no `engine_percent`, as before | The others run on the default terms |

## A second opinion: can a cheat with one open request use the whole budget?

Not any longer, unless the parties declare so: one request opens `request_width` accelerators, and all together at most the engines' share. But that share is within a cheat's reach, and we found no design that removes it.

| Design | Why not |
|---|---|
| Open time never raises the budget | A real engine earns under 1% of the time that it takes, so no busy honest site would pass |
| The budget grows with credit, times a measured factor | The factor must fit one slow client. A cheat earns the same credit in large batches, for a fraction of the time |
| Fill each batch with the taps' own requests, and count capacity in tokens | It moves the limit to the gap between the declared engine and the best one. And a seeded request can still come from a cache |
| Time the answers | A cheat paces a cached answer as it likes |

What is proved is therefore that the *other* accelerators did not train, and the standing prints both shares.

An earlier check of a change of rate assembles an accord with a capacity. Its copy adds `--engine-percent 1`, and is otherwise the same.
