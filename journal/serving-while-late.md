# Serving while the inspection is late

**The part about the seal is [replaced](no-service-in-a-wait.md).**

## The problem

Independent tests of a running site found two ordinary faults that stopped every link within 20 minutes, with nothing wrong at the operator's. After a power cut, the replicas seal nothing until they have heard every node, since any may be the only one that remembers a seal. And taps refused a model once two checkers' engines had been down for `overdue`.

Both stops were there so that the operator could not serve unaudited. But a late audit is not a missing one. The hashes are committed before any byte is released, and the vaults keep the text until it has been drawn.

## The seal

These were compared on paper.

| Option | |
|---|---|
| Seal without the absent node, once two parties hold each pledge | If the other disks all went back, an epoch gets a second root. It trades a promise for availability |
| Seal provisionally, and confirm later | A draw needs a root that cannot change, so such a seal would do nothing |
| Count the excused time with a stopwatch, and subtract it from the epoch's age | It must be saved at each change, and summed over restarts. After a pause of the replicas, the age can be over the limit before the wait begins, and nothing would bring it back |
| **Keep one number for each epoch: the age at which service stops. Move it on while the seal waits** | Chosen |

That number is also the cap on the epoch's length, which was a constant. So whatever is served is counted, and gets its samples. It is saved four times in each `overdue`, and is never more than one `overdue` ahead. An operator that ends a wait and then blocks the ballots gains only that.

**The operator's own nodes.** It can keep a vault off at will, and a tap too. A seal also waits if no office or checker can hold its pledge, and a tap is off. That counts as the operator's wait, since its tap could end it. A budget as a share of `patience` would have been one more number. Instead its wait may last as long as the samples keep growing with the epoch, which is 64 epochs. It then gains time, in which its standing is unconfirmed, and never thinner sampling.

We left that cap of 64 as it is. A day would otherwise be 73,000 challenges in one draw. So a wait of a day for a checker is sampled 4.5 times more thinly than usual, unless a volume is declared. The bound on bad requests goes by the samples that were drawn: on the fake clock, a wait of 45 minutes with epochs of 10 s gave 256 samples for 3,269 requests, all matches, and a bound of 94.

**The taps** stop by themselves if they see no seal, in case the replicas hide seals. No existing statement could tell them why there is none: a milestone is kept in reminders, and says only what a majority has saved. So an extension is a statement of its own. A tap needs a majority's, and counts `patience` for itself too.

**A replica stays unready** while its seal is overdue, though it takes records. Readiness is what alerts and upgrades watch, and somebody must act within the day.

## The checkers' engines

| Option | |
|---|---|
| Checkers withdraw as before, and taps serve on for a term | Restarting a tap would renew the term, and the operator can do that. Probes skip a withdrawn model, so it would go untested |
| The replicas time the withdrawal, and tell the taps | A second source of truth, which taps, probes and `status` must all follow |
| **Checkers withdraw later** | Chosen. Nothing else changes. The term is counted in certified seals and saved, so no restart or clock moves it |

A checker that is off, or has no replayer, withdraws nothing, as before. The links then serve while the replicas have room for the openings. The replicas cannot bound that by late verdicts, since one client's unreplayable request would then stop every link.

## The office

An absent office stopped no link until the vaults were full. That now also ends with `patience`, so that one term says how far the audit may lag.

An independent test kept the office away for 21 epochs, and saw five small requests wait 5 to 9 s. Its cores were saturated by other work, and the first of those waits came long before the office returned. On three cores of its own, the same script's slowest small request took 0.1 s, in one run.

## Wrong guesses

- **While no reveal may be recorded, no deadline should run.** After a power cut, one absent checker holds up the reveals too. With that rule, vaults that handed in nothing kept their service, which `TestAnAbsentCheckerDoesNotExcuseWithheldOpenings` showed. Deadlines now wait only while a tap holds an opening.
- **Any wait is an absence.** Every seal waits a moment for its pledge. A node now counts as absent only after the 2 s in which a running one is heard.
- **Those 2 s can be counted from when the seal begins to wait.** After a cold start the replicas have waited that long already. With an `overdue` of 4 s, the tap gave up first, in three runs of five.
- **Patience is for every profile.** An amendment could then go back to old weights whose engines the checkers had switched off, and `status` would say that they had them. Only a profile that is in service gets it.

## What is left

- If the absent node returns with proof that the replicas went back in time, they stop for good, and a day's service is then unaudited instead of 20 minutes'.
- A long epoch has one epoch's budgets, so it is likely to have a finding.
- With a replica absent, a seal also waits for two of the office and the checkers. That takes four faults at once, and extends nothing.

## Tests that were changed

| Was | Is | Why |
|---|---|---|
| The known bug of one absent vault | "Links serve without one node after every node has restarted" (a test that has since gone) | It asked whether a replica was ready. It now sends requests, for four roles, and checks the audit afterwards |
| That of an audit with no office | `TestLinksServeWithoutAnyOfficeForThePolicysPatience` | It wanted a draw without the office, with which [two nodes could read a chosen user's text](office-stops-drawing.md) |
| That of an audit that is too slow | `TestVaultsThatAreTooSlowLoseTheirServiceUntilTheyCatchUp` | Its vaults do just what a cheat does who drips openings, so no sound design serves on |
| `TestStatusSaysWhoLacksAnEngine`, and two tests in `test/checkers/ghost_test.go` | The same, with a `patience` of 1 s | They wait for a model to be refused |
