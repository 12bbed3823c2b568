# A reading costs its period

**Its timeline, which readers counted back from the present, was replaced by [timesheets](timesheets.md), and its reading back by [a search](chapters.md).**

**The problem.** Every reader began at epoch 1. With 8,784 small epochs, `tapseal standing --last 1m` took 16 s of CPU with a cache, and 202 s without. A console on an empty disk had no standing after 200 s.
With real epochs, a year is 28 GB of bundles and three hours of one core.

**The roofline.** An epoch of 3,000 samples has 12,000 signatures, and a reader must verify each. That took about 1.1 s of one core. The last hour needs two epochs: the one that was open an hour ago, and the one
whose seal says when that began. The last day needs 25. So the floor is 2.2 s and 28 s of CPU, which divide among the cores.

| Option | |
|---|---|
| Trust the replicas' summaries of old epochs | One liar could miscount |
| Have the office sign a running total | A new inspector would trust the office, and a wiped office has none |
| Find the first epoch by its seal's date | A wrong clock could move a violation out of the period, which [the timeline](clocks.md) was built to prevent |
| **Work back from the present along the watches** | Chosen |

The reader guesses the number of epochs from the policy, fetches their watches, and doubles the guess until the timeline reaches the period's start. Only then does it fetch bundles.
A period in the past costs the watches since, which are seven signatures an epoch, and only its own bundles.

**The judge does not trust the reader to have read enough.** One rule, in `audit/unread.go`, says what a period needs. The reader asks it what to fetch, and `standing.Assess` asks it whether any claim may hold.
A test cuts 150 random histories at every epoch, and requires either the very same standing or that no claim holds.

We guessed that a period needs only its own epochs. It also needs these:

- The start of any gap that reaches into it, or a link that had been dark for a week would seem within its budget.
- Every earlier epoch that is not closed, since overdue verdicts leave later periods unconfirmed.
- The watches around an earlier finding whose date lies in the period, to tell a fast clock from a late finding. The test found that our first rule was one epoch short.
- An allowance for the probes of a checker that has not reported since before the period.

One check changes with what was read. The compute claim is unconfirmed if the operator earned more than its declared capacity, and that sum now starts at the first epoch that was read.

## Figures

A year of hourly epochs, with 64 links and 3,000 samples, signed in advance and served by stand-ins for four replicas (`TAPSEAL_LONG=1 go test ./test/age -run Year -v`).
The reader had no cache, and shared two threads with the stand-ins, on a busy VM with AMD EPYC cores. One run.

| Period | Bundles | Time | Before |
|---|---|---|---|
| The last hour | 2 | 1.1 s | 8,760 bundles |
| The last day | 25 | 14.5 s | 8,760 bundles |

That is the floor for two threads.

A real cluster then ran to 10,360 epochs of 200 ms with 2 samples (`tapseal up --taps 1 --vaults 3 --epoch 200ms --samples 2`), on the same VM at a load average of 37. With no cache, `tapseal standing --last 5s` took 1.7 s, and 0.6 s of CPU.
A console on an empty disk showed the newest epochs after 2.9 s, and had the whole epoch log after 17 s. After 100 s it had read back to epoch 2,058.

The whole life still costs the whole life, once, and is what `tapseal standing` reads if it is given no period.

## The console

It reads the present first, and then earlier epochs in batches of a second or two, with a fresh reading between them. Every page says which epochs are unread. The epoch log needs only cosigned roots,
so it is complete long before. The webhook does not announce a standing that is unconfirmed only because the past is unread.

## A short outage long ago

An outage of the inspection of over 10 s left every period that held it unconfirmed, so one restart of 12 s spoilt the whole-life standing for good. It could then never warn of anything else.

| Option | |
|---|---|
| Make the default period a month | The console's is, but a violation would then age out of the command's default view |
| Tolerate every outage within the gap budget | An inspector should hear of a fresh one |
| **Tolerate it once a hundred times its length has passed, if it was within the gap budget** | Chosen. Any link may be down for that long in every epoch. The time still counts as unrecorded, and the claim's reason names it |

An outage beyond the gap budget is a real hole in the record, and leaves its periods unconfirmed for ever.
