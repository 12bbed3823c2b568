# One reading of a period

## The problem

Independent tests found over a dozen ways in which a period passed beside a cheat, or in which the register, the commands and a dossier disagreed. Nearly all had one form: something unread was taken for a fact.
An epoch that the reader lacked was "long past". An empty listing was "nothing new". A record that began late meant that the site "was not there". And each reader made those choices in its own place.

## What we chose

- `Reading.Period` alone turns a span into epochs, for the console, the commands, the register and both kinds of dossier.
- `register/judge.go` alone says which sites a period has. Export no longer chooses: it asks every site.
- For a site that answers, only the period's own epochs decide whether it had left. A dossier has just those, so its reader reaches the same result.
- What cannot be read is named in the result: a silent site, a kept file, a second history, or a *hole*, which is an archived epoch whose count or timesheet cannot be had. It neither passes nor accuses.

`TestEveryReaderJudgesEachPeriodOfAFaultyHistoryAlike` compares every field of the standing between the readers, through crashes, an outage and a cheat.

## Options that lost

- **More conditions on leaving.** Each find had a one-line mend, but the exporter would still have known more than the verifier.
- **The last two epochs of a departed site in every dossier.** They prove that it had stopped then, and say nothing of the period. A site can come back.
- **Holes as trouble.** That is what a lost bundle used to be. It left every period unconfirmed for good, so whoever could damage one chapter could end all passes.
- **A mark for holes in the protocol.** It is not needed. Summaries are cosigned and timesheets are certified in order, so a gap before a later one proves itself.
- **Sending a restored site a reminder,** which would stop its replicas. The register only reads, and no site waits for it.

## Wrong guesses

- The first holes dropped what the reader had once verified, so a restart could hide a violation in a lost chapter. They now fall back on the cache and the kept violations.
- They were noted only up to the first epoch that was not final, so one behind that could have passed.
- A site with two histories could never leave, which would have kept all the sites unconfirmed for ever.
- A test of lost bundles passed the whole life, and looked like a false green. Its reader had them in its cache.

## What is left

A site that has left and no longer answers is left out on the roster's word. A dated period at a site whose clocks were wrong then, and are right now, has the epochs of the wrong dates.
