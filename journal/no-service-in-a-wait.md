# No service in a wait

This replaces [dated lanes](dated-lanes.md), and the seal's part of [serving while late](serving-while-late.md).

## The problem

After a cold start the replicas took records while they waited for an absent node. An independent test of 0.2.0 on real processes found that [this lost answers, accused honest operators, hid training and stopped the audit](bugs/serving-in-a-wait.md). Each cause was a place where two exceptions met: a dated lane and a restore, an extension and a limit on samples.

## The options

Only the last was built.

| Option | |
|---|---|
| Mend each find | Each fix was one more note that a refilled replica must inherit. Four wrong clocks would still lose answers |
| Lanes with random names | Needs no clock. But seals, pruning and released clients all rely on the order of lanes, and the epoch still grows |
| Cut the wait into epochs of the usual length | Those are seals, and the wait exists because a seal may be a second one |
| Let two inspectors hold each pledge, and wait for three of four | One dead checker would stop nothing. But an epoch gets a second root if that checker alone remembers it, which a test forbids. Three dead inspectors would also stop every seal |
| **Take records only when they could be sealed** | Chosen |

## The rule

The table has two levels after a cold start.

- **Audit** waits for every office and checker, and for an omitted replica. Until then nothing is decided or read, and ledger time stands still. So the wait is an outage of the replicas, for which every deadline and measurement already had a rule. That removed the special wait for two checkers before a reveal.
- **Seal** also waits for taps and vaults, if an office or a checker has restarted too. It covers records, claims and leases. Ledger time runs meanwhile, so an operator who keeps a vault off cannot put off its misses. We thought that it was also charged for the silence. An independent test showed that the time is put down to the inspection, since the taps keep calling. The period is unconfirmed either way.

We first meant never to wait for a tap or a vault. But if every office and checker has gone back too, a vault may be the only node that remembers a seal, and the promise is that any such node prevents a second root. So that wait stays, where the inspection restarted.

Taps no longer hold pledges. So if the offices and checkers kept running, they know of every seal, and no dead tap or vault is needed.

## The remedy

A node whose key is gone can only be replaced by an amendment, which must pass during the wait. Seals and amendments share their slots, and a power cut can leave a seal half decided in the next one. That seal must be finished first, and could not be. So that seal is finished once amendments have been proposed that give up every awaited node. At first one such amendment was enough, though another awaited node might remember a rival. Ledger time runs until then, since ballots need it.

A replica also ends its doubt once a majority has none. Otherwise a checker that died after three replicas had heard it would leave the fourth out of service.

## What it costs

| | 0.2.0 | Now |
|---|---|---|
| A power cut, and a dead replica, office or checker | Served after about 6 s | Nothing until that node starts or is replaced |
| A power cut of everything, and a dead tap or vault | Served for 64 epochs | The same wait |
| A power cut of the operator's site only, and a dead tap or vault | Served, and sealed only if some tap had kept running | Serves and seals |
| No office or checker runs | Served for a day, if every tap ran | Serves until the seal is overdue, 20 minutes by default |
| A new accord with three of four replicas started | Served, and sealed nothing | Waits for the fourth |

The table went from 19 rules to 17, and one function asks it. `rules/oldwaits.go` still reads the notes of a wait that 0.2.0 served in.

## Wrong guesses

- **A replica can end its doubt in the hook of the cold start.** It first asked the lanes for their sizes, which they do not give until they are ready. The first claim of every new cluster was then refused, in 53 tests.
- **A silent vault is a dead vault.** Vaults are heard through taps. With the only tap down, `/readyz` named three running vaults. It now names the tap.

## Notes that a refilled replica inherits

We meant to put every note of a cold start into the one message that a refilled replica inherits. That needs a new level, and level 1 would have kept the bugs. Instead a replica in doubt vouches for nobody, so one that catches up from it has a cold start of its own, and takes every note itself. None is missing, so none is read as zero. Its own empty disk can only make it wait for an omitted replica, as its sources do.

## Tests that changed

Those that demanded service in the wait now demand that nothing is released, that the node is named, and that the links serve within 15 s of the remedy. The tests of dated lanes and extensions went with those. [The scripts' changes](ports/) are patches.
