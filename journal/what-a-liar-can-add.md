# What a liar can add

With facts in a set that only grows, a liar cannot erase. It can still sign too much, take back what it signed, or pass on something that is signed but was never decided.

## A flood of facts

A quota for each signer would stop honest replicas too: they sign a great deal when a great deal goes wrong, and they dated every false seal that a liar exhibited against itself.

| Fact | Options that lost | Chosen |
|---|---|---|
| Exhibits of a false seal or a false count | One for each replica | **Removed.** Nobody endorses such a proposal, and the refusal is logged with the liar's name. Every other exhibit takes a tap's or two checkers' signatures |
| Measurements | A quota for each epoch must allow for 800 lanes that end at once, which is 18 million facts a year to a liar. Checking the topic against the seals drops true facts during a catch-up | A replica keeps another's measurement only **once a second replica has measured the topic**. A topic's measurements travel as one fact, so nothing that was refused is lost |
| Watches | A total for each signer stays used up after the liar is replaced | In each hour, **twice as many as any other replica has, and 64 more** |

A reader ignores what only the replica that lists it has signed, so the same bounds hold there. Of 600 watches and 600 measurements, honest replicas used to keep all.

Verifying a page took one lock, so a liar's pages could hold up the honest ones until every reading timed out. Each replica's pages now wait only for each other. We found that by reading, and no test shows it, since work takes no time on the fake clock.

A liar can still fill the disks with blobs, which stops the service.

## Taking a figure back

- A longer measurement replaced a shorter one, whatever its count and date. An incident now keeps each signer's best for each of the four figures. Refusing any version that is not better in all four would not do: a liar gives different ones to different replicas.
- A liar could second an honest measurement, and show the pair to one reader only. The reader now has a majority save what it is about to show. A write-back by the replica would not do, since the liar is that replica.
- The signer of a measurement about a lane chose its epoch, and with that the keys under which it verified. Any key of the replica now counts. That gives an old key nothing new, since it could always name an old epoch.

## An amendment that the ledger never took

Any replica could hand a node an amendment that both parties had signed, and that the ledger had refused or never seen. The node then refused every later seal. So could every reader, which hid a mismatch.

| Option | |
|---|---|
| Send each amendment with its certificate | Exact, and would let any node pass amendments on. But it changes the accord's file, the bundle, and three verifiers |
| **Adopt on two replicas' word** | Chosen. No format changes. Replicas among themselves go by the certificate |

The office's command likewise asks a majority before it writes the amended accord. The liar of the explorer now holds such an amendment in a third of its runs, and meets a true one in another third.

## Three and five replicas

They were to stay only while no rule needed a special case, and eight places asked whether the number was even. Refusing them would have meant moving some sixty fault tests, the soak's planted bugs and the explorer's seeds, while the ledger under them was being rewritten.
Instead those rules now count to the number of replicas that two majorities share, or simply apply to all.

We also deleted the finding `receipt-unproven`, which only three or five replicas can give, and put it back. Without it, the simulation's liar of three got an honest tap accused at its third seed.

With one of three down, a dead tap's silence was charged to the inspection, because both survivors had to have measured all of it. The same could happen with one of four down. A tap is now charged the part that two replicas measured.

## The new ledger, measured

Each is one run, on a VM with 32 AMD EPYC cores and nothing else to do, with `TAPSEAL_LONG=1 go test -v`.

| | Test | Result |
|---|---|---|
| From a root to the last of 3,000 verdicts, at 300 requests a second | `./test/checkers -run UnderTenSeconds` | 5.2 to 5.3 s |
| The same at 20,000 a second, with vaults that spread their openings over 18 s | `./test/checkers -run UnderThirtySeconds` | 18.6 s, twice. Of 2,749,612 requests, 415 were refused |
| A backlog of 102,052 challenges, with a checker restarted in the middle | `./test/checkers -run AHundredThousand` | It drained in 52 s. A replica took 1.1 GiB |
| The last hour and the last day of a year, with no cache | `./test/age` | 0.9 s and 3.7 s |

An earlier run at 20,000 a second, on a host that took away about four cores, had its verdicts in 20 and 26 s. But it failed, because some third votes never came. Checkers then dropped any vote that reached the replicas before its certificate,
which a review had just found. We take that for the cause, but had kept no logs.
