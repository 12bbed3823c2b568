# One way out

**The problem.** Vaults and gateways held TLS connections to the replicas. An attack padded a vault's calls with a field that the replicas ignore, and read 256 MiB off the wire in 4.6 s,
with no finding and no log line. Encryption does not help, since the operator can give its session keys to whoever watches. Nor does any check at the replica, since the bytes have left by then.
So the operator's nodes must reach only taps, and the question is what a tap then does for them.

## What a tap passes on

These were weighed on paper.

| Option | What goes wrong |
|---|---|
| A tap proxies the operator's calls, with unknown fields stripped | Which epoch is asked for, and when, is still the operator's choice, hundreds of times a second |
| Vaults go on encrypting, and a tap forwards blobs of a fixed size | Nobody at the site can tell a blob from 21 MB of weights |
| **A tap follows the audit on its own schedule, answers from memory, and takes openings in plaintext** | Every tap fetches and verifies every draw, and the tap grows by about 560 lines of code |

A tap answers the same calls as a replica, so the vault kept its client, with its failover and all its verification.

**An opening that verifies is not yet harmless.** The exchange's number is in it twice, and no hash covers it: 128 free bits. A prefix names any one of the samples that share its commitment,
and a vault could repeat prefixes, or post the blob for only some of those samples. So the tap rebuilds the opening, and decides itself which challenges it answers.
Reading the format found these, but the format was changing at the time. So `TestNoChangeToAnOpeningSurvivesRebuilding` flips every bit of an opening, and requires that the tap refuse it or post the same bytes.
What a vault can still choose is [counted in the threat model](../docs/inspect/signalling.md#its-limits): about 130 bits a second.

We left it the choice of which samples share a blob. A tap cannot tell which exchange a sample by byte falls in until it has the frame's leaves, and a long answer may need several blobs.

## When the deadline runs

A vault that can reach no tap is not late. But an operator can hinder its own taps, so each rule that stops the clock must cost it something.

| Option, on paper | What goes wrong |
|---|---|
| A replica extends the deadline while it keeps a caller waiting, as before | It cannot see a tap that is dead or overloaded |
| The clock runs while any one tap says that it is idle | One tap holds the opening, and the replicas are slow to take it, or a lying replica has closed the epoch. The other 63 taps are idle, and run the clock out |
| **It runs while some tap stands by, and no tap holds an unrecorded opening** | An operator can throttle one tap that holds an opening. That tap soon stops serving, and once the epoch is overdue the replicas stop every link |

Junk never counts as an opening that waits, and a tap takes each challenge once, so no flood stops the clock. One hole nearly got through: an opening within 48 bytes of the largest size
is sound, but too large for the replicas once it is encrypted, and would have waited for ever. The tap now refuses it.

A tap that fails to stand by runs up a debt, which it pays off only by standing by for as long again. With a plain timeout, one good statement every few seconds would have kept it serving while the clock crawled.

**The price** is that with every tap down, an epoch's challenges stay pending until one is back. The finding that follows names the vaults, although the fault is not theirs.

## What we got wrong

- Taps first believed a majority's word that an epoch was settled. But honest replicas only counted the reveals in the ledger, to which a liar can write anything, so one replica could have had the vaults prune.
  Each replica now verifies the reveals that it reports.
- Vaults used to read back through old seals, to find lanes that were closed while they were down. A tap cannot fetch those on request, so we built a call that named the few seals that mattered.
  It was deleted within the hour, when seals came to list each tap's latest lane.
- The first run of the firewall test had the wrong ports, and so cut the vaults off from running taps. They missed every reveal, rightly, and logged nothing. They now warn, and there is an alert.
- The first test of a saturated tap used paced streams and three vaults. No reveal was missed, but the audit took minutes: with thousands of streams in each frame, it was the vaults that were overloaded, rebuilding the frames' leaves.
- One opening now answers all the samples of its commitment, so a vault cannot withhold one of them alone. The cheats `withhold`, `forge` and `late` choose by record, and their drills predict accordingly.

## Measured

Each ran once, on a 32-core machine that other work kept very busy, with a load average above 200, from `TAPSEAL_LONG=1 go test -v ./test/wayout` as root, unless a row says otherwise.

| What | Result |
|---|---|
| Bytes a second from the site into the taps, and from the taps to the world, with an honest and idle operator | 8,540 and 11,066 |
| The same, while it tries to leak | 567,781 and 11,291 |
| Three vaults and a gateway flood the only tap, and withhold | All 263 challenges were missed with no overdue finding, 1,376 requests were answered, and the tap peaked at 209 MiB |
| 200 clients keep a tap with one thread so busy that each waits 3.9 s, with a deadline of 3 s | All 105 challenges matched |
| From an epoch's root to the last of 3,000 verdicts, at 300 requests/s (`TestThreeThousandVerdictsTakeUnderTenSeconds` in `test/checkers`) | 3.8, 4.0 and 5.5 s at a load average of 120; 33 to 99 s at one of 700 |
| From the root until the epoch is frozen, with `tapseal up --epoch 10s --samples 3000` and `tapseal load --rate 3000`, at a load average of 90 | 11.7, 8.7 and 6.3 s. A cluster without the relay, run at the same time, took 11.8, 9.6 and 5.7 s |
| The same at 5,000 requests/s, beside three other clusters | 22 s, and then 30 s: with a draw every 10 s, the audit fell behind |

## Under the reference load

3,000 openings should get their verdicts within 30 s at 40,000 requests a second. One overloaded machine had taken [38 to 53 s](tap-counts.md#what-it-cost). **On separate machines it takes 23 s.**

There was one run, at `8a31205`, with a load generator that also kept each second's time to the first token. It had 64 links over HTTPS, four replicas, and the stand-in model unpaced.
[experiments/scale](../experiments/scale/README.md) has the steps, and the accord came from `tapseal rehearse --https --epoch 60s --samples 3000 --deadline 120s`.
The 33 machines were virtual, with 153 AMD EPYC cores of family 26, of which their hosts stole 4. Their traffic went through tunnels that use their own cores, with round trips of about 2 ms.

In 255 s, all 10,330,817 requests were answered, which is 40,513 a second. None was refused, failed or wrong, and there were no findings.

| Epoch | Exchanges | From the root to the last verdict | Matches | First token at p99, in the 37 s before the root | In the 23 s after it |
|---|---|---|---|---|---|
| 1, loaded for its last 45 s | 1,830,509 | 22.1 s | 3,000 of 3,000 | 51 ms | 62 ms |
| 2 | 2,437,077 | 22.9 s | 3,000 of 3,000 | 47 ms | 60 ms |
| 3 | 2,435,775 | 22.6 s | 3,000 of 3,000 | 50 ms | 62 ms |
| 4 | 2,434,833 | 22.7 s | 3,000 of 3,000 | 53 ms | 63 ms |

Each time ends when a loop of `tapseal epochs` had verified all the votes and showed the epoch closed. That command took up to 1.5 s, so the times are a little too long.

**No stage fell behind.** The draw took about 3 s. The vaults then spread their openings over 18 s, as they are meant to, at 6 ms a sample. A checker's votes followed about a second behind,
and in readings a second apart no checker had more than 17 replays waiting. No attempt at an opening failed.

| Role | Machines | Cores in use between reveals | During them |
|---|---|---|---|
| Taps | 16 of 6 cores, with four taps each | 15.6 | 15.3 |
| Gateways, with the model | one on each of the same | 23.8 | 22.3 |
| Vaults | 9 of 3 cores | 4.8 | 7.6 |
| Replicas | 4 of 4 cores | 5.9 | 6.2 |
| Checkers, replayers and the office | 3 of 4 cores, and 1 of 2 | 0.4 | 0.9 |

The load generators took 6.7 cores more, on the taps' machines.

**This cluster misses the target of 25 ms for latency**, between reveals too. Over the whole run the first token took 29 ms at the median and 58 at p99. The p99 was 62 ms during reveals, with 145 in the worst second,
and 53 outside them, with 336 in the load's first second. We did not run the bare server here, but its p99 has been 2 to 4 ms on such machines.
On average a frame waited 8.0 ms for the vaults and 15.9 for the replicas, against 5.4 and 3.6 in [an earlier run](runs-on-many-machines.md#one-real-epoch) with three replicas of 8 cores and 28 vaults.
These replicas had half the [advised](../docs/operate/policy.md#sizing) cores, and their machines were 64 to 75% busy. That may be the whole reason, but one run cannot separate it from the fourth replica, or from changes to the code.

**Not measured:** a paced model, and an epoch of an hour, whose samples are scattered over 60 times as much data. Replays cost next to nothing here, and a real model's will not.
