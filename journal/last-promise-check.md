# The last check of the promises

**The problem.** [The soak](promise-check.md) shares its authors' assumptions. So before 0.2.0, an independent check listed what the README and the guides promise, recorded real clusters under load and faults, and held each record against that list.
A language model made it, and had written none of the product. Its labels are model-labelled. Its programs are not in this repository.

**The result.** No answer was wrong, lost or released early, no root or verdict changed, and no honest operator was accused. The promises of service failed while the host took most of the cores away, and held when it did not.

## The method

Each node was a process with its own user, clock and ext4 disk, in memory. A power cut dropped what was not synced, and in some runs wrote back part of it. Clients used all seven APIs, half over HTTP/2, and some hung up or read slowly.
Every byte that they got was recorded, and so was all that commands, consoles and webhooks said. A verifier in Python, written from the specification, checked each receipt and bundle, and worked out each draw. It left the VRF's proof to `tapseal verify`.

| Commit | Runs | What differs from the commit before |
|---|---|---|
| d81434ca | 17 | |
| b112b130 | 24 | A limit on the collector's headroom |
| eba76233 | 2 | How a tap refunds a client's share of the replicas' room |

One run is a control, and four only restore all replicas. The other 38 took 8,126 s together, with **844 faults, 438,060 requests, 1,041 epochs and 40,830 samples.**
Of the requests, 277,618 were answered whole, and 109,238 got 429, nearly all in one flood. Clients left 9,671, and 2,460 were wrong on purpose. The other 39,073 failed, nine tenths of them while nodes that they needed were down on purpose.
Most runs had 10 to 70 requests a second. The flood offered 4,000, and its best second answered 3,227.

**The checker can fail.** In the control, every disk went back and a cheat was passed off as honest: it reported P1 to P7 and P10.
Eight errors were also planted in a record that had passed, and each was found. Two were a wrong answer and a record that is in no epoch, both with receipts signed anew by the tap's key.

## The eleven promises

| Promise | How it was checked | Result |
|---|---|---|
| P1, recorded or refused | 1.77 million receipts verify and lie in a sealed epoch. No answer began with no majority. Power cuts of every node, with as many lost disks as may be borne, test the syncs | Held |
| P2, one history | Each root shown by a replica, a console or a checkpoint equals the bundle's | Held |
| P3, seal first | Each bundle has exactly the samples that its root and policy give, each with a verdict | Held |
| P4, final verdicts | Each verdict has two signed votes, and no later reader sees less | Held |
| P5, no text | A marker in each prompt and key is in no log, folder, bundle or reply to an inspector | Held |
| P6, nothing escapes | Each receipt is in exactly one epoch, and each lane goes on where it stopped | Held |
| P7, no accusation | 39,401 samples matched. All 930 mismatches and 494 missed reveals were in runs with a cheat. Five more were missed after every vault had been restored, which the promise excepts | Held |
| P8, one way out | Only who connects to whom. The firewall was not tried | Held that far |
| P9, one liar | One short run each with the lab's five false replicas and two false checkers | Held |
| P10, true figures | 1,638 standings, against the bundles and the faults | One figure differed: see the finds |
| P11, one fault | The strikes below | Held in the second of two passes |

## The strikes

Behind the guide's HAProxy, each role in turn was killed, frozen, cut off, given syncs of 200 ms and given a full disk. Replayers got only the first three. A tap's machine also left the network. The clients kept their connections and repeated nothing.

| Pass | Strikes | Requests that had to be answered | Failed | Excepted, and failed |
|---|---|---|---|---|
| d81434ca | 34, of 60 s | 56,752 | **1,721** | 248 |
| b112b130 | 21 of 60 s; 13 of 20 s, on the office, checkers and replayers | 42,740 | 0 | 268 |

In the first pass the host took up to 94% of the cores for seconds on end. Every failure was within 5 s of a reading of 60% or more, though readings of even 50% were that close for only a fifth of the time. Two unrelated clusters failed at the same moments.
Most were connections that broke, as [the limits](../docs/limits.md) say of a starved tap behind HAProxy. In the second pass the host took 11% in its worst minute. The longest wait of a short request was then 3.3 s, for a frozen or cut-off gateway.

## What the guides add

| Promise | How it was checked | Result |
|---|---|---|
| A fault costs time, and never a right answer | 228,295 seeded answers, against those of a cluster with no fault | Only cheats' differed |
| An answer outlives its gateway | Gateways killed, frozen and drained, with and without a release schedule | Held. Some failed at a second gateway's loss |
| A rack can be lost | Five faults of a whole rack, with its gateway | No sample was lost. Four answers failed, each at its second fault |
| Bodies of 9 to 32 MiB | 58, while gateways and vaults were killed and lost power | 53 answered, 3 left, 2 broken by power cuts. Every sample matched |
| Upgrading stops nothing | Each node in turn went to a build of the next level, and the level rose | 703 of 5,967 failed on the starved host, and then 0 of 6,038 |
| The same, under 93 faults | With frames undone, a replica or the office away, and the vaults' room rationed | No loss |
| The last release's folders open | bab205ae lost power with epochs undrawn, and this build went on | No loss |
| Links serve while the inspection is late | The office, a checker or a replica stayed away | They served, unconfirmed, and stopped after 39 to 43 s, with terms of 12 and 20 s |
| Restored replicas lose no answer | Three restored while the fourth was late, with clocks wrong by up to 25 s; all four restored within an epoch | Held |
| No epoch is sealed twice | All four restored across three seals, with one tap, vault, checker or office that remembered | They stopped for good each time |
| No excuse hides a cheat | Gateways cheated only during each of eleven faults or waits | Caught in each: 343 samples by request failed, where chance gives about 278 or more |
| Nor a withheld opening | Vaults withheld 30%, during two waits | 146 missed, where chance gives 140 |

Three more runs on the starved host refused requests with no fault to explain it, and two of them counted a few of those against the operator, as did one run of strikes. In one of them the withholding vaults may rightly have lost their service.

**What the checker lets pass.** Except in the strikes and the plain upgrade, an HTTP/1.1 connection may close with no response within 8 s of any fault. A flood or a limit on room excuses any 429. After every vault is restored, the checks of service and blame are off.

**Not checked:** real engines, the client packages and their leases, several sites, declared losses, stolen keys, witnesses, nginx and Traefik, Kubernetes, the signalling counts, cheats on compute, how room is shared among clients, and the Accord's scale.

## The finds

A search of the same kind came first, on earlier commits: 32 runs, 855 faults and 983,683 requests. It aimed at pairs of new features. None of these lost data or accused anybody.

| Find | Outcome |
|---|---|
| Clocks that had been ahead in one wait for a fourth replica left taps without a lane in later waits. They named the wrong cause, and then opened about eight empty lanes each | They name the clocks and open none, since dc15c842. [The wait stays](dated-lanes.md) |
| An answer that meets two gateways' faults in turn fails, which P11 did not except | P11 says so |
| A restarted tap at ten times its capacity kept clients waiting up to 18 s. Most of that was for TLS handshakes, and a first start shows the same | Part of [the known issue of overload](../docs/known-issues.md) |
| A 503 that was sent in advance on idle connections filled Go clients' logs | [Withdrawn](bugs/stale-refusal-on-an-idle-connection.md), for a worse fault |
| Under a flood, one new HTTP/2 connection broke just after its tap began to fail | Seen once, and not traced |
| The power failed while `tapseal standing` read. It said that it could not verify the ledger, and gave 0 unended answers where the seal had 12. Its bound was 100% | Seen once, and not traced |

## Wrong guesses

- A cheat seemed to be caught twice as often as chance allows. The checker had counted the next cheat's epoch too, which could have hidden a miss.
- Vaults that withheld openings during a wait seemed to escape. They had turned honest before any deadline ran out, and handed in everything.
