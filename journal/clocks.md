# How can no wrong clock make a finding, or spoil a period?

**Its timeline, which readers counted back from the present, was replaced by [timesheets](timesheets.md).**

## The problem

No verdict ever depended on a wall clock, but three other things did. Stepping the clocks of real clusters showed each of them.

| Fault | What went wrong | Why |
|---|---|---|
| Of three replicas, one was 60 s fast | `seal-overdue` for a punctual seal, and `unexplained-compute` of 93.9% against the operator | A seal needs two reports, and takes the later date. Both findings subtracted one seal's date from the next. |
| Of four, two were wrong at once | `seal-overdue`, as long as the error | The same subtraction. |
| Of four, one was a day fast for 3 s, and later another | `--last 5s` covered 682 requests and not 100, and kept growing | Each replica's first watch dated after the period's start was its answer, so the median was over different moments. |

## Options

| Option | What goes wrong |
|---|---|
| Require four replicas | Closes only the first row. Four are now the default anyway, for [other reasons](lying-replica.md). |
| Wait for a third report when two disagree | Slows sealing, and fails if the third replica is dead or also wrong. |
| Date each point of ledger time by the median of the watches that cover it | Cures faults that come one after another, but not two that overlap. |
| Put a monotonic time since the last seal in each report | Changes a signed format and three verifiers, and a restarted replica has no such time. |
| Have the reader rewrite wrong dates | We did not build it: every date before a fault would shift a little at each reading, and findings show those dates. |
| **Use the watches' monotonic lengths, counted back from the present** | Chosen. The coverage claim already did, and no format changes. |

Only the figures in the first table were measured. The options were weighed on paper.

## The rules

- **`seal-overdue` uses no date.** A replica times the wait between two seals itself, and believes that only if the seals' own lengths bear it out.
- **The timeline says which epochs a period has.** It places a seal only to within a second or two, so the seal's date decides inside that margin, and inside an outage.
- **An epoch's capacity is its length on the timeline.** If the seals' dates agree with that to within a second, their difference is used, because it is more exact.
  An outage that only one replica's clock shows still counts as unrecorded, but not as unexplained compute.
- **Lateness is by the timeline too,** so a misdated seal or a wrong clock at the office does not make the audit look stalled.
- **A finding's date cannot bring it into a later period** if some replica's clock had already shown that date before the period began.

`TestWrongClocksChangeNoFindingAndNoPeriod` tells 400 stories twice, with true clocks and with any number of them stepped by 3 s to 400 days, and wants the same judgement.
It failed on its first story before the change. Each of five rules, taken out again in turn, makes it or its neighbours in `audit/clocks_test.go` fail.

## Wrong guesses

- We first gave an outage to the epoch that was last seen open. If the replicas crash just after a seal, that is the wrong epoch, and a period that began in the outage lost it from its account of compute. The seal's date now shares the outage out, and cannot change its total.
- We first let a finding's epoch alone decide its period. A test of the console objected, rightly: leaving out a true concealment is the worse mistake. So a date is ignored only on evidence of a fast clock.
- A step backwards inside a watch made any short outage in the same watch look as long as the step. We found that by reading, and not in a run. A replica that watched throughout now gives its monotonic length.

## What is left

- Across a real outage there is only the wall clock. If half of the replicas that saw both ends are stepped forwards during it, it looks longer. The same goes for a step in one of only two running replicas, which cannot be told from a suspended machine.
- After every replica has restarted, none has timed the wait, so there may be no `seal-overdue`. The outage still shows in the coverage claim.
- A true finding that two slow clocks dated also counts in the earlier period that has its date.
- Until a majority's watches of it have arrived, about a second after an outage, the account of compute lacks that outage.
- `tapseal verify` has no watches, and still takes an epoch's capacity from two dates. The dates that the console shows are still the seals' own.

## A timeline that shrank

On a host that stole half of the processor time, a test's past period turned from `not-compliant` into "the inspection had not begun". Replicas see a stall of ledger time in slightly different places, and each stretch
took the lower median of their lengths, so part of every stall was lost. The timeline is counted back from the present, so old periods slid off its start. We inferred that from the test's output, and then built watches
in which 200 s came out as 40. The median is now of each replica's running total (`surplus`, in `audit/timeline.go`). Our first version let that total carry any error for ever, and a review showed
that two clocks which had each once been an hour out could then put an hour into ten seconds. It now carries at most ten seconds.
