# Work that grew with links, vaults and samples

**The problem.** 64 idle links took 2.5 cores, 256 links could not answer 20,000 requests a second on 32 cores, and a draw of 15,000 samples left the replicas on four busy cores unable to answer anybody.
Profiles and counts of calls on the fake clock showed why. Much that each tap, gateway or vault did, it did with all the taps.

## Result

**Only the target for samples is met.** The figures are from VMs of 32 AMD EPYC cores, with `experiments/scale/growth.py`. The idle clusters ran side by side on 8 and 16 cores, and the builds took turns.

| | Target | adf7d1ab | ab002e52 |
|---|---|---|---|
| Cores of 4 idle links | 0.2 | 0.46, 0.45, 0.42 | 0.39, 0.38, 0.40 |
| Cores of 64 | 1 | 2.59, 2.58, 2.59 | 1.76, 1.76, 1.82 |
| Seconds from a draw of 30,000 until a checker has saved as many votes | 30 | not run | 25.1, 24.8, 23.1 |
| Until it is archived | | not run | 32.3, 33.2, 30.1 |
| Answered, of 20,000 a second on 256 links | 99.99% | not run | 55%, 95%, 92% |
| The latest root, in seconds after its time | 2 | not run | 1.7, 0.9, 0.7 |

The host stole 5.9, 0.3 and 0.9 cores in the runs with 256 links. At 15,000 a second, one run answered all. With 16 gateways in place of 64, one answered 88% of 20,000.
In all of those the machine was full, and requests waited for seconds in the generator, which shares it. So they say nothing of latency.

An epoch closes between those two times of a draw, once its last endings are certified. That moment was not timed. The office was paused after the draw.

With eight links, one `tapseal bench` each gave the audit 3.4 cores at 500 requests a second, and 7.4 at 20,000. That is [as before](intake.md), since none of this touches what a frame costs.

## What we kept

The figures are counts, or shares of a profile. Cores were measured only for groups of changes.

| Change | By itself | Why it is safe |
|---|---|---|
| **Eight taps are on duty for a draw.** Twice as many step in for each 10 s without a reveal, or each eighth of a deadline if that is less | With 256 links, 8 fetches of the proofs, not 256, and 160 signed standbys a second, not 5,120 | A tap that offers nothing runs no deadline. It goes by the replicas' word, so the operator gains no signal |
| **A vault at rest follows a share of the taps,** so that each has about two followers | A tap takes 2.0 calls a second from 3 vaults, and 2.3 from 8, at two links for each vault | Any doubt ends the rest, and it asks all at once. So it does unless two of its share hear the replicas |
| **Taps and vaults check a seal by its cosigned root** | 3 signatures, not one more for each link | The root covers every head, and honest cosigners have verified them. What it does not cover is dropped, so no liar can send that inward |
| A call that stalls turns to 8 further taps, not all. So does the search for amendments | After two slow seconds, each gateway and vault began 256 handshakes a second, or 512 | It still reaches them all, within seconds |
| Connections to taps close when unused, and polls go round four taps | Each gateway had kept, and pinged, a connection to every tap | One with an open call is still pinged |
| A tap reminds a replica every 5 s, unless a standby has failed or brought news | 0.8 calls a second for each link, from 4 | A cold start fails a standby, and an old copy changes its answer |
| **A checker's probes share one look-up a second** | A look-up is about 20 calls. At 64 links that is 60 a second, from about 700 | If it fails, each receipt is looked up alone |
| A gateway that its tap does not use sends a heartbeat every 500 ms | 12 messages a second for each link, from 20 | The gateway in use is watched as before |
| Taps beat in groups of 16, and their timers rest | Heartbeats share the replicas' syncs; 4 timers a second, not 20 | |
| **Votes are counted as they come** | Each new fact had made two caches read all of its epoch again | It is tested against the plain count |
| Neighbouring samples are proved together | Proving was 70% of a replica's first 20 s, and is 3% | Each proof is still checked |
| A large bundle is verified on up to 8 threads; a replica decodes and hashes a seal once | The last was 11% of a replica with 256 links | |
| **Beyond 64 links, rounds stretch while frames queue,** up to 128 ms at 256. Taps then gather requests for half a round, and gateways compress as busy ones do | See below | Only the wait beyond the quickest counts, so distant vaults stretch nothing |

## What it costs

- If the vaults reach only the last tap in a draw's order, of 256, its openings begin up to 50 s late. [It used to be five eighths of a deadline](bugs/taps-step-in-late.md).
- A request may go to a fallback gateway that hung up to 600 ms before, not 200.
- A missing record of a probe is found up to a second later.
- Stretched rounds add up to 200 ms, and their text takes more space than zstd would leave. That space was not measured.
- A tap that stops over a seal logs it without its reports. The replicas have those.

## What lost, and wrong guesses

- **Closing idle connections first cost more than it saved.** Each poll went to the next tap, and so made a handshake.
- **Probes, not heartbeats, were the largest idle cost of 64 links.** There are 38 a second, each a real request on a new TLS connection.
- **Longer rounds alone did not carry 256 links.** Of 20,000 requests a second, 10,500 were answered without them and 12,200 with them, while 0.6 and 5.7 cores were stolen.
  With [the gateway gathering its requests](../experiments/frames/gather.txt) it was 14,300, with 4.1 stolen. Two fifths of the busiest gateway then went to zstd, since each of 64 gateways took itself for quiet.
  On four cores, with 32 links counted as 256 and 1,800 requests a second, gathering in the tap and dropping zstd cut the gateways from 0.92 cores to 0.63, and the p99 from 2.7 s to 0.36.
- **gRPC's stream workers** would spare the growth of stacks, which is 3% of an idle replica. They outlived their servers on the fake clock, and were dropped untimed.
- **Not verifying heartbeats' heads** would save 6% of 64 idle links. It was not built: a tap could then move a timesheet's cut with heads that no seal will have.
- **Fewer heartbeats or standbys** were not tried. Each would take from the slack before an honest tap looks silent.

## What is left

A default idle cluster makes 430 calls a second. 134 copy facts between replicas, and 64 go from every vault to every other, which is the one count that still grows with a square.
Every tap still downloads and hashes each seal, whose size grows with the links. Every gateway keeps a stream to every vault.
