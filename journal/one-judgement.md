# One judgement, which every view only prints

## The problem

Independent tests found eleven wrong answers in the views of a record. The claims already came from one function, `standing.Assess`. The faults were in what each view added:

| What | Who worked it out | Now |
|---|---|---|
| Cautions | The report, the console's page, its overview, three commands, and the report of all sites | `recount.Judgement` |
| The operator's claims | The command, from one sum of verdicts | `standing.ReadBulletin` |
| Whether one bundle passes | `verify` | `standing.EpochDoubts` |
| Which account is over budget | The banner, by comparing floating-point shares | `ComputeClaim.Over` |
| Whether the demo has caught training | The demo, from epochs that might lack timesheets | The reading that gives its standing |

## Decisions

The options below were weighed by reading the code and the tests. None but the chosen ones was built, so there are no timings.

**Cautions are beside the standing, and not in it.** The standing of a past period is the same JSON for every reader, and tests hold it to that. Cautions cannot be: a dossier has not seen the other epochs, and cannot ask a witness. So `standing --json` for one site, and the webhook, still have none. The webhook covers the whole life, and posts a witness's conflict separately.

**An unread epoch ends the amounts.** One option was to leave it out and add up the rest, but `through_epoch` would then cover it. Another was to give no amounts, which JSON would show as zeros. So the amounts end before it, and `bad_share` is 1, as for a silent site. The cost: with a bundle that is lost for good, the whole life has no bound. Later periods have one. Compute keeps the epoch as wholly unexplained, which is a true upper bound, but takes no finding from it.
Coverage is unconfirmed too, but its `unrecorded_seconds` still leaves out an epoch whose timesheet is lost. To count that time as an outage would put a false one into the reason.

**The bulletin keeps its encoding.** Taps decode it, so a new field would raise their level, which means a visit to every sealed box. Its list of findings has room for three more counts, which are absent unless they are needed. They count verdicts that two checkers agree on, and epochs that every replica has lost. So no probe, and no one checker, can change them. An operator's older programs show them as findings.
The office still posts nothing while its reading is in trouble, or is working back after a start. A fresh bulletin with lower counts would read as good news, and an old one is reported as old.

**Evidence is kept by default only for violations.** To turn the whole archive on would take 28 GB a year for hourly epochs. A violation's bundle is fetched about half a second after the console has verified it, and again when it has more failures or is final. Replicas that are all lost within that time leave only the count, and `loss declare` says so. An operator could fill the office's disk by failing a sample in every epoch, and so stop the draws. The keeper therefore leaves a reserve, and never deletes.

**`verify` goes by a bundle's seals, and by its timesheet only if [a tap was away for longer than its budget](bugs/verify-passes-a-gap-over-budget.md).** Whether any other gap leaves a claim unconfirmed depends on findings outside the bundle, and on how long the period is.

## A wrong guess

An unread epoch seemed only to understate figures. But it also had no credit, and counted as closed. So a lost bundle gave an honest site a finding of `unexplained-compute`.

## What it costs

Nothing on a request's path. A register, and each of several offices, asks each office's `/readyz` every 5 s. An office verifies a failed epoch's bundle a few more times, and keeps it.

## Tests

`TestEveryViewOfOneSitePrintsTheOneJudgement` makes 60 histories from nine kinds of event. It checks the judgement against what it planted, and then the API, the pages, the report's file, the webhook and the bulletin against the judgement.
`TestEveryViewOfSeveralSitesPrintsTheOneJudgement` runs two clusters through the 16 mixes of a cheat, a hole, a successor and late verdicts. Two of those are in the ordinary tests.
