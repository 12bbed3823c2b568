# Many sites

**The problem.** A provider has sixteen sites, and an office had one console, report and amendment for each. One accord for all was rejected on paper: a site that is cut off would hold up the seal, and a late seal stops every link.
So each site keeps its accord. A roster lists them, and a register only reads.

## One density

A model of an hour, with sites of 2 to 30% of the traffic, and a cheat on 0.1% of it at the best site:

| Rule | Samples | Caught |
|---|---|---|
| One draw over everything | 3,000 | 95.0% |
| A sixteenth of the samples each | 3,000 | 47.1% |
| One density, rounded down | 2,832 | 89.0% |
| **One density, each half rounded up** | 3,216 | 95.1% |

`samples` over the volume was a density already, but `samples` is also the floor, and the number drawn by credit. We first meant to add two keys, for requests and bytes per sample. One key, `volume_samples`, does the same, and leaves the taps' quotas as they were.

Samples by work used to come out of the two halves, so long prompts could thin a site by a third. With this key they come on top. They were still rounded down, [until they got a density of their own](bugs/small-sites-draw-nothing-by-work.md).

With the real draw and 2,000 seeds, a cheat was caught in 37.2% of epochs at the largest site, 49.9% at the smallest and 39.9% at one padded fourfold. One draw gives 39.4%, and the standard error is 1.1.

On the fake clock, sixteen whole clusters served 243,492 requests, with the register 70 ms from each. The largest faked 0.1% of the total. Samples by request caught it in **19 of 59 epochs, where one draw would in 20.0**, and no other site was accused.
That run took 31 core-minutes, so the test now has shorter epochs and fewer requests. It then gave 11 of 39 against 11.4, in 15 core-minutes.

## One cut

An honest bound leaves out the epochs that are still being checked. Done at each site, that lets the operator delay just the sites where a sample hit. With sixteen sites of eight samples, and a tenth of the answers bad, the 95% bound was then false in 267 of 300 trials.
With one cut, in the order of the seals' dates, it was false in 2. Ages in real time would need no clocks, but a dossier could not reproduce them.

Unexplained compute has the same cut, and one bound on bad credit. Sixteen bounds at 95% do not add up to one.

## A site that is destroyed

| Option | |
|---|---|
| Leave it out, and say so | Its failures leave the count, and a violation becomes "unconfirmed" |
| Keep its last reading in memory | The same, after the register's next start |
| Keep its bundles | The archive does that, but only for final epochs, and the bad draw is in the newest |
| **Keep the verified counts, timesheets, reports and findings** | They are synced before they are shown. They prove nothing to a stranger, so a dossier can only quote the office |

We got this wrong twice. After a restart the open epoch was missing, so the bad draw looked new for ever, and was left out: the bound fell from over 40 requests to 5. And the records had a MAC under the site's office key, so deleting the site's folder undid its violation.

## Whose receipt is it?

| Option | |
|---|---|
| Give every tap a name that is unique in the roster | Existing accords all have a `tap-0` |
| Try each site's keys | A new key at any site makes a client ask all of them, and one may be down |
| **Try each site's identity in the receipt's leaf** | It needs only the roster, and a hash for each site |

A checker has no key at a sibling site, so it asks that site's console, as a user would. If the office does not answer for a minute, the probe is odd: a doubt, and no accusation.

## Amending every site

A list of changes cannot be resumed, since it means something else once a site has it. So the shared file says what every site should have, and a site that has it is skipped.

## The dossier

The office could drop a site by exporting under an older edition. But a reader cannot insist on the latest, or every old dossier would fail once a site was added. So each site has the date on which it joined.

## Speed

`go test ./internal/office/register -bench .` judges made-up readings of a month: sixteen sites, 32 links each, epochs of five minutes. On four cores of a busy AMD EPYC:

| | |
|---|---|
| At first | 2.3 s |
| No copy of the policy for each link and epoch, and a closed form for a bound with no failures | 1.5 s |
| Two look-ups moved out of the loops over links | 0.95 to 1.14 s |

`standing` first has the register read every site again. Waiting up to a second for that gave 0.5 to 1.5 s with five sites 70 ms away, so it now waits 0.3 s at most. That gave 0.37 to 0.55 s, also with one site frozen. A register that restarts still verifies every timesheet and probe report again.

Each second, the register looked up every record of each site, to see whether it was kept. With made-up readings on a busy machine, that took 0.03 ms after 84 epochs, 3 ms after a month of five-minute ones, and 168 ms after a year. It now passes over the lists' unchanged beginnings.
Copying those lists and deriving the findings still take 14 ms for each site after a year. None of this explains the drift below, which came within 84 epochs.

For a while `standing` never used the register: a header that the console's code set made every answer look incomplete, and reading the sites gave the same result. The test now hides a site's accord.

## Real processes

Sixteen of the smallest sites are 240 processes, and did not fit on four cores. Replicas took 58% of the time, and lost their majorities at 120 requests a second.
Three sites ran over HTTPS with one llama-server behind all nine replayers, and its 38 samples matched. That needed no new code.

Sixteen sites then ran on machines of two cores each, 70 ms apart, with 406 requests a second and epochs of 10 s. One faked 0.1% of the total. One run:

| | Samples by request that failed | The odds | Bad requests, at most |
|---|---|---|---|
| After ten minutes | 23 of 23,665 | 23.7 | 442 |
| With another site cut off | 28 of 28,171 | 28.2 | 505, and no share |
| Healed | 30 of 30,241 | 30.2 | 530 |
| With the cheat destroyed | 30 | | 707, and no share |

It was caught in 37 of 73 epochs, where one draw would in about 41, and the standing stayed a violation. In the half-minute before each look, the other sites answered every request.
Their median first token was 81 to 91 ms at first, 81 to 97 with a site cut off, 83 to 101 once that was healed, and 88 to 105 with the cheat destroyed. The generators shared four cores with the register, and we did not find what that drift came from.

That build had the bug above, so `standing` read the sites itself, in 2.6 to 4.2 s. This showed another: while it waited 14 s for the silent site, its readings of the others went stale, and it called them silent too. It now keeps reading them.

A run at `4af9e68a` had both fixes. `standing` took 0.36 to 0.39 s from the register, also with a site cut off or destroyed. Of 9,669 samples by request 11 failed, where the odds say 9.7. The other fourteen sites lost no request.
Destroying the cheat raised the bound from 1,106 to 1,979. The register fell minutes behind the busiest site, whose two cores were nearly full, and called it unconfirmed although it was archiving.
That looks like [a fault in the replicas' reads](bugs/readers-waited-for-every-verdict.md), which is now mended, but we have not run it again. The results of one more run, between those two, were lost unread.
