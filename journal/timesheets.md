# How can the past stand still?

## The problem

Each replica signed a watch for every stretch in which nothing changed. A reader lined those up by ledger time, and counted real time back from the present. So every later outage, stall or wrong clock moved all that came before it, and each reader had its own past.
That and the blame for delays bred 34 bugs. The fixes added guesses: a surplus for each replica, a correction for drift, and a period that was judged in three places at once. Three bugs stayed open, in which a finding moved, vanished or was false. `verify` had no watches, and so disagreed with the console.

## Options

Only the last was built. The others were weighed on paper.

| Option | What goes wrong |
|---|---|
| Put each tap's unrecorded time in the head reports, and its median in the seal | The root covers the seal's header, which has no version. Three verifiers and the tap would keep two forms for ever, and old epochs would still need the old reader |
| Certify time with the bundle | One slow challenge would hold back every later epoch |
| Certify the medians of totals | Replicas that restart in turn each count their own absence, and the median shows an outage that never was. A liar and one that restarted can hide a gap |
| Keep the old watches, and certify the old timeline | It deletes little, and a liar can show each endorser another watch, so that none agrees |
| **One watch for each replica and epoch, with its gaps as sets of moments. A slot of its own certifies a majority's, and what follows from them** | Chosen |

The value carries its inputs, so an endorser only computes it again. It also carries the result, so a later release cannot change the past by changing the rule. [The spec](../docs/spec/findings.md#coverage) has the rules.
A reader asks each replica for its watch of the open epoch as of that moment. So the reader's clock is never compared with theirs, and no watch needs a quota.

## No time between two timesheets

Each length was a median of its own, and medians do not add up. When replicas split on a cut, [the time between was lost](bugs/outage-lost-between-epochs.md), or with three watches counted twice. Only the last option was built.

| Option | What goes wrong |
|---|---|
| One more rule for placing the cut | We had two such rules, and one opened a new split. Both are deleted |
| The median of running totals | A replica times its own stop by its wall clock. Each error would stay in its total for good, and two would add up to a false outage |
| A replica signs a watch only once the timesheet before is certified | Readers need watches of every sealed epoch, and a backlog would clear one round at a time |
| The timesheet carries what each watch had left over | A lying proposer leaves a watch out, and its rest with it |
| **Running totals, which may move a watch's end only as far as the cut is in doubt** | Chosen |

A replica's doubt is the time between its last look at which the lanes were short of the seal, and its first at which they were past it. That is a look or two, unless the lanes stood still or the replica did. A difference within the doubt is about the cut, and is carried with its gaps. Any other is a clock's error, and is dropped.

Our first version bounded each watch by its own doubt. But replicas that restarted with wrong clocks can outvote one that knows better, which must then follow them. So the greatest doubt counts. A liar that inflates it only lets honest watches' real differences be carried.

A clock that is changed while its replica is stopped, just at a cut, looks like a split. Its error can then be in that replica's next watch too. And a watch's end cannot move past the moment at which it was closed, which takes a liar, and a replica with a slow clock that was down at the cut.

## Dates

A date that simply never falls would be pinned for a year by two clocks that were once a year fast. So dates follow the monotonic lengths, are drawn slowly towards the seals', and jump only as far as every clock has.
If all are set back, dates run slow until the clocks have caught up, and a period whose dates were shown twice is unconfirmed.

Our first version took the first epoch's start from its seal. With three replicas, one clock that was a minute fast then put every later date ahead, and "the last five seconds" had the whole history. It now comes from the watches' lower median.

## Dates of findings

[No rule on measurements alone can keep a date](bugs/finding-date-moves.md), so the same slots certify those. Two measurements would not do, since a lying proposer would pair its own, dated next year, with an honest one.
A slot needs a majority's, and a replica that saw nothing signs when it learned of the finding. The figures stay outside the certificate, because a wait goes on growing after it is listed.

## Blame, and one outage

A replica used to split each wait between the office, the taps, the vaults, the checkers and the inspection. Several bugs named the wrong one. A finding now says only which step is late.
The price is that openings which are late by less than 1.4 s give no finding, since that much may be a tap's fetching of the draw. A link's own time is still told apart, because it has a budget.

One outage was three findings, with lengths of 35, 53 and 63 s. The first was the part until a seal, and is no longer shown. The second was in ledger time, which runs slow on busy replicas, and is now in real time, like the third.
The outage settles the other two findings, and lists for people leave those out.
In one run of real processes on four busy cores, a tap was killed for 60 s. That gave one row with 60.2 s, and 60.3 s more were unrecorded.

## Compute

Three epochs with up to 92% of training averaged out to a pass. Now any epoch over budget keeps its period unconfirmed, which made two false alarms matter.

- **Few samples.** With 50, the margin alone is 5.8%, against a budget of 5%. An epoch is now judged without the margin, and the period with it. Only made-up credit hides in the margin, and each sample may catch that.
- **A stall at a seal.** Judging runs of at least a minute would make a cheat with epochs of 10 s wait for as long, and let it hide a whole minute's budget in one burst. We allow for the stall itself instead: 2 s, unless three epochs in a row are over. With epochs of 10 s, training of 30% is found in its first epoch, and of 10% in its third.

## Old clusters

At its first start, a replica turns its own old watches into one for each epoch. The ordinary tasks then certify those, and date the old findings. No reader knows the old form. `test/upgrade` checks that on recorded clusters.

Those have a few dozen epochs, and a year has 105,000. [One slot for each took hours](bugs/upgrade-certifies-slowly.md). Only the first and the last of these were built.

| Option | What goes wrong |
|---|---|
| A slot for each epoch | Six round trips with syncs: 20 a second on loopback, and 4 to 6 on a busier disk |
| Many slots at once | Each timesheet follows from the one before, so the ballots would need an order of their own |
| Certify new epochs first | The first new timesheet needs the last old one's end, and readers would need a timeline with a hole |
| One certificate for many, with a Merkle path for each | Bundles, dossiers and chapters would have a second form of certificate for good |
| Cosign each timesheet of a run, once ballots have chosen the run | A liar can hand on the first certificate alone. Others then endorse a rival for the second, and those who cosigned cannot vote for it |
| **Certify the run first, as a backlog. Cosign its timesheets once a majority has saved that, and then delete it** | Chosen. Nothing that a reader sees has changed |

Any two timesheets that are due together make a backlog, so every long outage runs this code too.
With four replicas and the other nodes on four cores of a very busy VM, 5,000 old epochs went at 230 a second, against 20. Processor time is now the limit: 2.7 ms an epoch in each replica.
A year's 105,000 took 11 minutes there, in one run, while old epochs were also being filed. Before that, the replicas took 5 minutes to be ready, mostly to verify each other's watches on one thread. They now use half their cores for that, which we have not timed.

    TAPSEAL_LONG=1 go test ./internal/replica -run ALongPast -v -timeout 1h -old-epochs 105000

That writes such a past, with no traffic, and runs the real programs on it. The figures are from `tapseal up` on the same pasts.

## Where an old scenario's right result changed

| Scenario | Before | Now |
|---|---|---|
| A period begins or ends inside an epoch | Time on the links was cut exactly | The whole epoch counts, as it always did for answers |
| A finding's date and epoch disagree | Either could put it in a period | Only its epoch does. No liar can choose that |
| Clocks lose time during an outage | Earlier periods were unconfirmed | They keep their epochs and their standing |
| The reader's clock is wrong | Periods between dates were unconfirmed | Dates are the ledger's. Only one that the replicas have not reached is unconfirmed |
| Some clocks jump forwards, but not all | An outage, if the rest were no majority | Nothing, and `verify` has no doubt either |
| A late seal has a wrong date | Compute was unconfirmed | It holds |
| One epoch was over budget long ago | Compliant | Unconfirmed |

## What is left

- A timesheet may leave out a replica's watch, and that replica gets the benefit of the doubt. Counting the missing watch against the link would let a lying proposer invent an outage.
  We feared that, with one replica dead, a tap that reaches only two others would count as recording. It does not, since
  a tap with no majority appends no heartbeats. On real processes, 40.7 s of that showed as 41.3 s unrecorded.
