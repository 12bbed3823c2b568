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

The fetch every ten minutes is gone from the three packages, with the list of retired taps and its two further timers.

One lookup stays. If a client knew that a key was replaced when it sent the request, it still passes the answer only if the console finds it on record. Deleting that would give a thief an hour with clients that know better. Refusing outright [was tried](bugs/replaced-key-passes-for-new-answers.md), and refuses true answers in the second before the old tap is cut off.

## Cost

The header has 443 bytes with four replicas, and only clients that check receipts get it. Each such answer costs its client two more signature checks. A tap makes one call a minute to each replica.

With a console that works, a running client used to stop taking a replaced key within ten minutes, and a new one refused a retired tap's key at once. Both now take up to an hour. A term of ten minutes would mend the first, and would refuse every client whose clock is five minutes out.

A proxy that passes only the headers which it knows must be told of this one. The error says so.

## Tests that changed

| Test | Change |
|---|---|
| `TestAConsoleCannotHideThatAKeyWasReplaced` | It was expected to fail, in Go alone, after ten minutes. It now passes in all three languages, under five consoles, at an hour. |
| The test of the fetch every ten minutes | Merged into that. It skipped any forged answer that took 1.9 s. Now every answer is checked. |
| Cases of retired taps in `TestANewAnswerDoesNotPassUnderAKeyThatHadBeenReplaced`, and the test of a tap that is listed again | They tested the console's list, which no package reads now. `TestAStolenKeysAnswersFailWithinAnHourWithNoConsole` retires a tap of a whole cluster instead. |
