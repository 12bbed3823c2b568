# What becomes of open answers without a majority?

**The problem.** One timer of 1.3 s both refused new requests and cut open ones. Pausing two replicas for 2 s cut all 183 streams on four links.

| Option | Why not, or why |
|---|---|
| Raise that timer | New requests would pile up instead of going to another site. |
| Wait until `max_age` | A client would learn of a long outage only after an hour, since keep-alives defeat its own timeout. |
| Refuse after 1 s | Replicas whose syncs take 300 ms then had a request refused, which they serve with 1.3 s. |
| Let all that was admitted wait | Tried. Requests of the outage's first 1.3 s were refused after 30 s, and streams lost the status 503. Those that came after the last commit are now refused with the new ones. |
| **Refuse after 1.3 s, and cut after 30 s** | Chosen. That is an outage of 20 s, and time for the replicas to start and catch up. It is counted for the lane's oldest record, so all answers are cut together. |

The lane needed no change, because ledger time stands still meanwhile, and so nobody fences it.

## What else would have cut a stream

- **Idle timeouts.** Keep-alives went only to streams with no text yet, from the goroutine that waits for the commit. Now any silent stream gets them, even one whose last piece is already recorded.
- **The rule for slow readers.** On a quiet link each token has its own frame, and 20 s of them come at once: 700 KB with receipts, where 256 KiB may be unread. A stream that has waited may leave 4 MiB unread, within the same limit for the whole tap.

Memory stays bounded as before. A connection holds 256 frames or 64 MiB, and then its gateway joins each answer's text into one piece. Engines run on.

All replicas were paused for 20 s under one tap in the clear, once for each row. No stream was cut. The figures are resident MiB: before the pause, at its end, and 2 s later.

| Open answers | The tap | Its busier gateway |
|---|---|---|
| 658, at 50 tokens a second | 69, 105, 209 | 73, 119, 123 |
| 46, at 500 | 43, 59, 87 | 53, 96, 99 |

## Can the wait be misused?

- **To signal.** The operator controls no replica, though it might keep them busy. Under a schedule the tap's clock stands still, so no burst follows. Each tick of the wait counts as a stall, and keep-alives follow from a stream's admission.
- **To hold probes, or hide a bypass.** Checkers got no excuse for it. A probe waits on only if [its connection is signed, or all its text has a receipt](probes.md). The time counts as unrecorded, as it did.

## What it does not cover

A tap that alone is cut off from a running majority has its lane fenced after `silence`, and its streams are cut when it learns that. To the replicas that is the same as a crash.
