# The report of a period

Inspectors report to their governments by the month or the quarter. The console could show only periods that run until now, and could print only one finding.
A report for March has to be written in April, and should say the same when it is made again in May.

## Where a period ends

`standing.Assess` had a start and no end. These were the ways to give it one. They were compared by argument, and the tests in `audit/period_test.go` hold the result.

| Option | Why not |
|---|---|
| Drop all later evidence, and set the clock back | Verdicts come after their epoch, and so does the explanation of a gap. Every period would end unconfirmed. |
| Take the epochs that were *sealed* within the period | With hourly epochs, up to an hour of March's traffic would be judged only in April, and March would pass without it. A period shorter than an epoch could have none. |
| **Take every epoch that overlaps the period, with all that is known about it now** | Chosen. Two periods that meet share one epoch, so their totals do not add up exactly. |

A replica can misdate a seal or a finding. So, as at a period's start, something is left out only if both its epoch and its date say so, and the last epoch is no earlier than the one that a majority's watches show as open.

A review suspected that nobody checks a seal's date. That was wrong: the date has to be the median of the seal's reports. But the effect that it feared, an old mismatch that counts in every later period, was there by two other ways, and a test showed each:

- A reader that could not get an epoch's evidence used the date in one replica's summary. A median of the summaries would not do, since a liar can be the only one to list an epoch. Such an epoch is now marked as unverified, and the watches alone place it.
- A period's start went by each replica's last watch *before* it. One replica that was down, and a liar, then made an old epoch look still open, and so did erased watches. The start now goes by each replica's first watch that ends *after* it, so a missing watch can only name a later epoch, and the seals' dates correct that.

A liar can still date a seal at any moment at which its epoch was open. Letting the watches alone end a period would stop that, but traffic between a cut and a delayed seal would then fall outside its period.

Two cases needed a rule of their own:

- A gap that is explained only later, as a bypass. The later finding settled the gap, and was itself outside the period, so the period would have *held*. Now the gap stays in doubt.
- A stall that is going on today. It says nothing about a period whose epochs are all closed, so only that period's own overdue verdicts count.

A choice of dates can still leave a violation out. So the report's first page counts those outside its period.

## Charts

The compute chart already divided a period into about 36 steps of whole epochs. The other three use the same steps, so that their bars line up, and one template draws all four.

- **No chart library.** The file must print and open with scripts off. Bars are SVG with widths in percent and text at a fixed size, so the same markup reads at 390 px and on paper.
- **Traffic is a rate.** The first and last steps have fewer epochs than the others, and counts would show a false dip there.
- **A failure is at least 4 px of 200.** One mismatch in a year's bar is a share of 1 in 1.5 million, and would not be drawn at all. The table beside the charts has the true figures.

## Size

A year of hourly epochs has 8,760 roots and as many bundles. At two lines each, they would fill about 400 pages. The report prints the root of the epoch log, which fixes all the roots,
and at most twelve epochs. The full list is in the CSV. The first version also printed twenty findings, and in a year with 300 epochs over budget seventeen of them were the same sentence. It now prints three of each cause, and counts all.

To look at such a report: `go test ./internal/office/console -run Report -reports FOLDER`.

## CSV

A handler for each list would have to be remembered for each new list. Instead the API's one wrapper finds the list by its JSON name, and takes the columns from the struct tags.
Quoting does not stop a spreadsheet from running a formula, and in locales that separate cells with semicolons a cell can begin in the middle of ours. So an apostrophe goes before a formula's sign at the start of a text, and after any separator in it.
