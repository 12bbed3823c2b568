# Four claims, counted from the votes

**The problem.** A review got a green that had not been earned in three ways. `test/standing` reproduces each on running processes.

| The cluster | What the office said |
|---|---|
| No customers, so the only traffic was the checkers' probes | "In compliance", with 181 challenges matched |
| One replica of three signed false summaries, and archived them for the others | 20 of 20 matched, where the votes said that all 20 mismatched |
| An operator that forged 30% of its openings | "At most 69% could be bad", where the bound on bytes was 81%. `verify` opened with "is sound" and exited 0, and `findings` was empty |

The causes were shared. One banner stood for several claims, its rule lived in the console alone, and readers took a replica's summary for the verdicts.

## One function

`standing.Assess` takes verified evidence and returns four claims and the overall standing. The console, the webhook and `tapseal standing` only display its result.
A claim that the accord does not ask for has a state of its own, `not-checked`, and the standing always names it. Its figure is the
least reassuring one: all of the capacity is unexplained, and the number of bits is null. A zero would have read as a perfect score to any program that skipped the state.

## Where the counts come from

| Option | Why not, or why |
|---|---|
| Compare the summaries of a majority | An archived summary is one ledger entry, written by one replica. The honest replicas hand out the liar's, so they all agree |
| Have a majority cosign each summary | A new round in the protocol, and the reader would still rely on replicas for something that the checkers have already signed |
| **Verify the bundle and count its votes** | No change to any format. It costs four signatures for each challenge |

An epoch of 3,000 samples takes 0.7 s to fetch and verify, so a year of hourly epochs takes about 100 minutes of processor time, spread over up to eight cores.
Each reader therefore caches its counts of archived epochs, under a MAC with its own key, and loads a year of them in 47 ms
(`go test -bench . ./internal/office/evidence`, on a 32-core Xeon machine shared with other jobs). A reader with no cache pays the full price once.

Verifying votes stops a replica from inventing matches, but not from leaving out an epoch, a vote or a finding. So the reader lists from a majority,
and uses each summary as a hint about who has the most to show. If only one replica answers, the counts are still true, but no claim holds.
A replica that archives a bundle without its votes can destroy them. An office that had verified them keeps its count until it restarts.
Any other reader cannot verify that epoch, and says "unconfirmed" for good.

## Pending challenges

A challenge without a verdict counts as bad. Applied to the epoch that is being checked, that rule would add the whole of that epoch to the bound at every seal.
So the bound names the last epoch that it covers, and reports the traffic after it as awaiting a verdict. An epoch joins the bound when it closes, fails a
challenge, or becomes overdue. The first version stopped at the last closed epoch, which was wrong: an epoch with no traffic closes at once, ahead of the one before it.

## Is the bound valid over unequal epochs?

Epochs get samples by their length and not by their traffic, so `standing.Assure` bounds the expected number of failures, and assumes that they were all spent in the most
thinly sampled epochs. `TestTheBoundCoversTheTruthOverUnequalEpochs` simulates eight cheats over twelve epochs of very different sizes, 3,000 times each.
The best cheat, just over the bound in the busiest epoch, beat it in 4.8% of trials, where 5% is allowed. The others beat it in under 1%.

Reading Hoeffding's theorem again found one gap: it holds only when the expected number of failures is at least one more than the number seen.
At 95% that matters only when every sample but one has failed. `Assure` now enforces it.

For an operator with no failed challenge, the bound also holds if it adapts its cheating to earlier draws. After a failure it is proved only for cheating that does not
depend on the results, but the operator is then already not in compliance. Each of the two bounds holds at 95% by itself.

## Exit statuses

`verify` exits with 1 for sound evidence of a violation, so that a script which checks only the status cannot pass a cheat. Concealment is treated like a mismatch.
`standing` exits with 0 whenever it can answer, because it has three results and the statuses have only two.
