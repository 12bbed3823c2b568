# Cases, and where the failures are

**The problem.** After the first red banner an office could do nothing. The operator could not reply, notes were in no
report, and one accident kept a month red, so that a real cheat in that month changed no colour. Nothing added up
failures by link or by model. The designs were compared by argument. Only the costs at the end were measured.

## What a case covers

| Option | |
|---|---|
| A subject, or a period | Every mismatch has the subject `operator`, so it would pardon whatever came next |
| Counts of failures, as acknowledgements had | A late verdict reopened everything before it, and a third party could not tell which failures were meant |
| **Exact challenges, and epochs for compute** | Chosen. Each reader's count of an epoch now lists its failures. The form carries the list that its page showed |

Concealment can be asked about, and stays red: a lane has one finding, which also stands for any repeat.
Nothing is explained while verdicts are overdue, or an operator could hold back the next failure behind a pale banner.

## What closing changes

A new `grade` would have made a program that looks for `violation` miss a closed one. So `standing` and `grade` stay,
and `explained` is added. A case is explained if *any* closure accepts a reply that is present. Letting a refusal win
sounds safer, but losing that refusal would then clear a violation. With "any", every loss reddens, and two offices
need no order between them.

The checkers' opinions are shown, and do not bind the office. Requiring two would let a checker's staff hold a case
open, and the closure changes no verdict anyway.

## Where the statements live

They are plain facts at the replicas, under their hashes, and come in the listing of incidents. So every reader of the
standing has them, with the existing rule about retired keys and no new call. Encrypting them like notes was rejected:
a checker's `standing` and a third government must read them. Notes stay encrypted, as a case's private side.

## How the operator replies

| Option | |
|---|---|
| Through a tap | Even a signature carries bits out of the site |
| Straight to the replicas | They answer no key of the operator's, and that rule is worth keeping simple |
| Files, by mail | Needs no route, but each step needs a person at the office |
| **The console's public routes, with the key that signs amendments** | Chosen. No node holds that key. A signed, dated pass reads the cases, since findings are not public |

The explanation is padded to one size and encrypted to the opening key, by code that only the command links.
The office cannot check that those 8 KiB are a ciphertext. It never shows them, and takes eight for each case.

## Where the failures are

Counts are kept by link and by model, and not by the pair, which would be about one entry for each sample.
A model's traffic is unknown, so both get their estimate and bound as amounts of requests, from the epoch's own density.
Follow-ups are apart, since the office chose where they fell.

With 8,640 epochs, 64 links and 500 cases, *Where* took 0.4 s with four failures an epoch, and 1.0 s with 250. The first
page took about the same. The list of cases took 2.9 s with 250 when it made an item for each failure, and takes 0.16 s
with one for each epoch (`go test ./internal/office/console -bench AMonthOfFailures`, on four cores of a busy VM).

## What the pictures showed

The tests passed before any of these was seen.

- "About 18 failed challenges" read as an estimate.
- After a closure, a new failure gave the same banner as before, with a larger number. It now says how many are new.
- A case went on telling the inspector to wait for two checkers after two had agreed.
- A follow-up's bar stands at the epoch that checked it, and not at its traffic's. The legend now says so.
- Eight entries wrapped the menu on a telephone.

## What is not done

Nobody tells the operator of a new case. Inspectors do not sign for themselves. A case does not outlive its accord,
except as a file. The soak has no cases; the explorer has.
