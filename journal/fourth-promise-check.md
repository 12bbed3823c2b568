# Checking the fourth design's promises

**The problem.** The fourth design added mechanisms, each with its own tests. This check listed what the documents promise of each, and compared that with what [the soak](../test/promises/README.md) recorded and could notice.
[An earlier entry](promise-check.md) has the soak's design.

## What the soak lacked

| Promise | What it had | What it got |
|---|---|---|
| P1 to P10 | Checks of all, and a planted bug for all but P2 | One for P2, one for P8's check of connections, and one for P9 that needs a real liar |
| Ballots choose one of two rival seals | A pause at a tally, but rivals only by chance | The fault `rival-seals` |
| Text that requests share is kept | An agent's calls, two scenarios and three planted bugs | Nothing |
| A resumed stream has each byte once | A check that no planted bug had tripped | That bug, and resumable calls of the other APIs |
| A rack can be lost | A scenario, with no other fault | The fault `rack` among the others, and a planted bug |
| Every API has receipts, and can be drawn | Chats and Responses | The other five, and several choices, in the explorer too. Each opening is compared with what its client sent and got |
| The next seal takes an order | Only that no reserve is opened twice | That every confirmed order is taken |
| The standing is the worst site's, and a violation stays | Nothing | A second site, a register, and the scenario `lost-site` |
| A case's steps are kept, and only checkers read its explanation | Nothing | Parties that work through cases |
| Old epochs are kept in chapters | Only runs of over 512 epochs reached one | A run with chapters of eight |
| A dossier shows every violation | Nothing | One is verified at the end of each run |

## The controls

Each was run once, on four cores of a machine with a load average of 100 to 270. The seconds include founding the cluster.

| Planted bug | Caught as | Seconds |
|---|---|---|
| `release-after-one-ack` | P1 | 20 |
| `draw-before-the-seal` | P3 | 13 |
| `verdict-from-one-vote` | P4 | 23 |
| `plaintext-in-a-log` | P5 | 44 |
| `hasty-complaint` | P7 | 9 |
| `outage-counts-as-recorded` | standing, which is P10 | 54 |
| `token-counts-not-drawn` | P6 | 16 |
| `vaults-number-posted` | P8 | 15 |
| `stale-reports` | P9 | 24 |
| `rival-seals-both-signed` | P2, at the eighth pair of rivals | 126 |
| `vault-calls-a-replica` | P8 | 32 |
| `reader-trusts-the-liar` | P4 | 97 |
| `resumed-text-repeated` | resumed | 27 |
| `rack-holds-too-much` | progress: the rack never refills | 90 |
| `last-orders-dropped` | follow-ups | 19 |
| `cases-kept-in-memory` | cases | 23 |
| `register-forgets` | sites | 57 |

The first `vault-calls-a-replica` was not caught, and rightly: the vault's own dialler refused the call. The patch now removes that guard too.
**P4's control had gone dead.** It still compiled, and three lone votes in 70 s did not trip it. Votes are now provisional until a verdict is certified, and the patched function never saw them. It is planted again, before that filter.

## What it found

- [A follow-up could be confirmed and never opened](bugs/confirmed-order-never-opened.md). Stating the promise as a check showed the hole before any soak had met it.
- [The soak's own check of late votes was wrong](bugs/soak-saw-third-votes-go.md).
- The specification did not say how a tap bounds the whole answer to a task, so the second verifier at first left that field out. Now it is specified, and compared.

**Two full sites did not fit on four cores.** With the same kinds of load on both, no epoch closed for 90 s before any fault. The second site now has three vaults and no long streams. Even so, one of three further runs on those cores missed a limit of 60 s for progress: taps refused for want of a seal, and the one whose log we read served again 10 s later.
