# How does a client learn that a tap's key is no longer in force?

## The problem

A receipt has no date. A client heard of a replaced key only by fetching the accord from the console, every ten minutes, and never heard of a withdrawn one. A console that was down, cut off or dishonest therefore kept a stolen key good for ever. A test that was expected to fail showed it.

## Options

| Option | What goes wrong |
|---|---|
| Refuse answers once the accord is an hour old | An outage of the office stops every user, and a dishonest console serves the old accord anyway. |
| Add a date to each lane's vouchers, in the receipt | This was the first design. As written it stops nobody: vouchers name a lane and a tag, but no key, so a thief copies fresh ones from any answer of the new tap. With the key added it works, but it changes every receipt. Each released package then fails on the day of the upgrade, and each verifier keeps one more old format for ever. It also puts a date, which means nothing later, into what users save. |
| **A dated statement of the replicas about the key, in a header** | Chosen. |

The options were weighed on paper, and only the last was built. The voucher could not serve, since it must stay valid for ever and a lease must not.

## The design

Each replica signs `(tap, key, date)` on request, after a read from a majority. The tap asks every minute, and sends all that it has in `Tapseal-Lease` to clients that ask for receipts. A client wants two, of the very key that signed each receipt, within an hour of when it sent the request.

- **Old formats.** A new answer without the header is refused, so an old format is no way round. Saved receipts are unchanged, and need none.
- **Released packages** ignore the header, and work as before.
- **Long streams** are judged by when they were asked for, and the header is that of the admission. Every receipt of the stream must be under the leased key. Otherwise a thief could let the true tap begin.
- **Wrong clocks.** The tap judges no date, and passes on every replica's. So a client bears a wrong clock at the tap, and at two of four replicas. A date in the future counts as little as one in the past, or two fast clocks would give a thief years. A client cannot tell its own wrong clock from a thief, so one error names both, with both times.
- **Nobody is accused.** No probe, complaint, lookup or saved file has a lease.
- **An outage of the replicas.** A tap serves nothing then anyway. After one of over half an hour, it answers 503 to clients that check, until it has renewed. Other clients need no lease.
- **A replica that is cut off** cannot read from a majority, and so signs nothing. Without that read, it and one liar would renew a withdrawn key for ever.
- **Replaced keys of replicas** count for nothing once a client knows of the amendment, since old hosts pile up over the years. The tap renews at each amendment.
- **Signals.** Replicas choose the dates, in whole minutes, and the tap the moment. No node of the operator's has a say in either. The operator can bring a renewal forward only by ending a lane, which has a budget, and cuts the clients' streams for all to see.

## What it replaced, and what it did not

The fetch every ten minutes is gone from the three packages. A client asks the console only when an answer's leases are ten minutes old, which a true tap's seldom are. So a working console still stops a thief after ten minutes.

The lookup stays. If a client knows that a key is replaced or retired, it passes the answer only if the console finds it on record. Refusing outright [was tried](bugs/replaced-key-passes-for-new-answers.md), and refuses true answers in the second before the old tap is cut off.

## Wrong guesses

- We first deleted the console's part altogether, and the lookup for retired taps. A second reading of the tests showed that this gave a thief an hour where the released packages give it ten minutes, or none.
- The tap first kept only the leases of its latest round, and opened a lane with the first three. With two wrong clocks, an independent test then had true answers refused for a minute after three restarts of five. It now keeps each replica's latest, and asks them all again at once. For the moment until they answer, it bears only one wrong clock.

## Cost

The header has 443 bytes with four replicas, and only clients that check receipts get it. Each such answer costs its client two more signature checks. A tap makes one call a minute to each replica.

These are the medians of 400 small unstreamed chats, in milliseconds, in three alternating runs on three cores of a busy machine. The server was the tests' scripted tap, which signs three leases for each request, as no real tap does. With prompts of 1 MiB the runs overlapped in every language.

| Package | Before | After |
|---|---|---|
| Go | 0.50 to 0.67 | 0.80 to 0.95 |
| JavaScript | 4.2 to 5.0 | 5.2 to 6.0 |
| Python | 1.5 to 1.9 | 2.0 to 2.9 |
| Asynchronous Python | 2.2 to 3.1 | 2.7 to 3.8 |

A client could remember the leases that it has verified, as it could the vouchers. Neither is done.

A proxy that passes only the headers which it knows must be told of this one. The error says so.

## Tests that changed

| Test | Change |
|---|---|
| `TestAConsoleCannotHideThatAKeyWasReplaced` | It was expected to fail, in Go alone, after ten minutes. It now passes in all three languages, under five consoles, at an hour, or ten minutes if the console shows the amendment. |
| The test of the fetch every ten minutes | Merged into that. It skipped any forged answer that took 1.9 s. Now every answer is checked. |
