# Why a batch spent twice as long in a replica

**The problem.** [On a fleet](where-the-time-goes.md#7-the-last-build-every-run-again) a commit took 10.1 ms over a floor of 5. A batch spent 2.1 to 2.6 ms in a replica, where `bab205ae`'s spent 1.2 to 1.7.

## Method

The lanes alone did not show it, since their benchmark had random arrivals, many threads and no timer slack. So [a script](../experiments/commitpath/replicas.sh) now starts four whole replicas as they are deployed, and 64 writers send in rounds.

    experiments/commitpath/replicas.sh ./tapseal ./commitpath '0-4 5-9 10-14 15-19' 20-31 --round 5ms

Figures are from VMs of 32 AMD EPYC cores that ran nothing else, with one disk for all four replicas and no network. Each cell has three runs of 4 s, taken in turn. Times are in ms.

## The trace

| Rounds of 7 ms | Mean in a replica | Commit: p50 | p99 | A replica's cores |
|---|---|---|---|---|
| `bab205ae` | 1.19, 1.19, 1.13 | 2.70, 2.81, 2.78 | 9.9, 10.3, 10.3 | 0.69, 0.69, 0.66 |
| Before | 2.15, 2.26, 2.43 | 2.78, 3.06, 3.09 | 10.2, 10.8, 10.2 | 0.62, 0.64, 0.67 |
| That, with one thread for everything, as in `bab205ae` | 0.92, 0.95, 1.03 | 2.27, 2.35, 2.32 | 8.2, 8.7, 8.4 | 0.58, 0.58, 0.59 |
| Before, without the threads' timer slack | 1.43, 1.43, 1.68 | 2.30, 2.30, 2.27 | 8.2, 9.4, 9.7 | 0.66, 0.66, 0.65 |

Both parts of the doubling came with [the second thread](many-links.md#a-replicas-one-thread-was-full).

- **0.5 ms is only counted differently.** A batch's time begins when it is read. One thread leaves it in the socket during a sync, and two do not. The last two rows have the same commit.
- **0.75 ms was real.** Nodes start with a timer slack of 4 ms, to calm Go's monitor thread. Before an idle thread takes over a goroutine that was just woken, it sleeps for 3 µs, and the slack stretches that. Taps and gateways [shed the slack when they nap](pipes.md#what-we-kept), but a replica never naps.

## What each change gains

| Rounds of 5 ms | Mean in a replica | Commit: p50 | p99 | A replica's cores |
|---|---|---|---|---|
| Before | 1.96, 2.03, 1.90 | 2.53, 2.48, 2.32 | 9.3, 8.9, 9.1 | 0.78, 0.80, 0.78 |
| **A thread that takes over a pass sheds its slack** | 1.22, 1.23, 1.15 | 1.86, 1.92, 1.82 | 7.6, 7.7, 5.4 | 0.81, 0.80, 0.82 |
| **And no head is verified as it comes** | 1.15, 1.07, 1.12 | 1.82, 1.80, 1.81 | 5.2, 5.8, 5.4 | 0.78, 0.76, 0.79 |
| **And the next sync does not wait for the answers: as built** | 1.11, 1.04, 1.04 | 1.85, 1.71, 1.70 | 6.8, 4.5, 4.5 | 0.85, 0.82, 0.80 |
| The third row, with five threads | 1.20, 1.12, 1.11 | 1.94, 1.90, 1.86 | 5.0, 4.9, 5.3 | 0.83, 0.78, 0.80 |
| As built, with five threads | 1.18, 1.10, 0.98 | 1.96, 1.77, 1.62 | 5.4, 5.0, 4.5 | 0.94, 0.84, 0.82 |
| The third row, with one thread for everything | 0.84, 0.79, 0.68 | 2.10, 1.92, 1.64 | 6.1, 5.7, 4.4 | 0.70, 0.68, 0.63 |

**Heads.** Every 33rd head was verified on the reading thread, together with the one before it. The watch over the lanes verifies all their heads four times a second, which restarts every count together. So above 128 frames a second, all 64 lanes fell due in the same round.
From level 2 a replica takes 128 heads on trust, which a link reaches between two looks only above 500 frames a second. No unverified head is shown, as before. Level 1 keeps 32, since its release looks no further back when it replays the journal.

**Syncing while answering** is the least sure gain. It was better at the median in nine of twelve pairs, over two series, by about 0.1 ms, and costs 5% more processor time. We kept it because a packet costs more on a fleet than on loopback, but have not timed it there.
Its first form answered a group only once all of it was synced. If another caller's sync had covered the first part, that part waited for a third sync, which an older test showed under the race detector.

**More threads** gained nothing, though we had guessed that the sync waited for one. **One thread** is cheapest, and nearly as quick here. But it is full at [300 batches a second from each link](many-links.md#a-replicas-one-thread-was-full), or on slower processors.

## What stands in the way

These changes take 0.7 ms off the median and about 4 off the p99, so they do not bring a fleet's 10.1 to its floor. By a profile, a batch costs a replica 26 µs to read and 13 to answer. The rest is the sync under way and its own, the network, and the third of four hosts.

| Not built | Why not |
|---|---|
| Overlapping syncs, so that no batch waits for another's | A start tells damage from a torn write by this: a group is written only once the one before is synced |
| Fewer messages | A batch takes one to each replica and one back, and those that queue are joined. [Serving the fourth late](commit-account.md#each-change) makes every commit need the other three |
| Holding batches back from a replica that lags | It would spare a starved host some packets, but cost a round trip just when another stalls. Only a fleet could judge that |
| Starting the tap's own sync, or signing, sooner | The sync already runs beside the round trip, and signing takes 0.05 ms |

## One machine, at 40,000 chats a second

The aims were 5 added cores and 20 ms. **Nothing here brings either nearer.** Two calm trials of 5 s, with none of these changes, had 5.95 and 5.97 cores, and 24.3 and 21.9 ms. The commit's mean was 2.8 ms, and its p99 6.5.
We tried taking the slack off every thread of every role but the monitor, by making 16 threads in advance, together with the changes above and five threads. That was worse: 6.2 and 6.8 cores, and 35.0 and 25.4 ms.
With eight links at 2,000 a second on five cores of a busy machine, the replicas took 0.81, 0.80 and 0.73 cores without the changes that we kept, and 0.83, 0.76 and 0.78 with them.

A profile of one link at 4,000 a second has no large item outside the model. In per cent of the whole cluster: the tap's TLS and sockets for its clients 5, parsing 1, hashing requests 1, its lane 3; the gateway's compression 2, and its writes to the vaults 2; the vaults' loops 10, and the replicas' 5.
Go's monitor threads take 6, and the collector is not among the fifty largest. The vaults' and replicas' routine calls take more than the replicas' batches do.

## An idle cluster

The aim was 0.2 cores with eight links. **It is missed, and we kept no change.** These are trials of 10 s on five cores of a busy machine, which reads a third higher than a quiet one.

| | Cores | Runs of a thread, a second |
|---|---|---|
| As `tapseal bench --idle` runs it, with epochs of 10 s | 1.03, 0.97, 0.96, 0.98 | 8,000 |
| gRPC keeps 32 goroutines, so that no call grows a stack | 0.97, 0.92, 0.99, 0.95 | 8,000 |
| Checkers, replayers and the office run one thread | 0.93, 0.93 | 7,300 |
| Epochs of five minutes | 0.75 | 6,200 |
| Those, and probes of a link once a minute | 0.60 | 5,500 |

The second row is within the noise. The third would leave the office verifying on one thread, since it sizes its pools by their number.
Replicas take 0.40 cores, vaults and taps 0.17 each, checkers 0.14 and gateways 0.06. Loops that only look already share their process's wake-ups, so the cost is in the messages:

| A second, as counted in every server | Calls or messages | What rests on its period |
|---|---|---|
| Replicas copy facts from each other | 215 | Each of 48 readings, mostly the console's and the checkers', sees all that was saved before it |
| Lanes' heartbeats, and their answers | 275 | A link counts as silent after a second |
| Probes' shards, and their answers | 260 | Coverage |
| Gateways and taps | 130 | How soon a hung gateway is left |
| Vaults ask taps and each other | 190 | Repair, the reveals' deadline, and refusing a withdrawn key |
| Checkers' reports, look-ups and other questions | 100 | Coverage, by the second |
| Checkers ask taps about certificates | 77 | Their number must not show what probes have seen |
| Standbys and reminders | 130 | The reveals' deadline; telling a restore from a power cut |
| Replicas compare silences and inventories | 60 | Fences and repair |

Most of these are long polls already, which end after a second so that a silent peer is noticed. With hardly any probes or draws, 0.6 cores remain. So 0.2 needs nearly every period three or four times as long, and with it the time to notice each fault.
That is a change of the promises, and we did not make it. We did not measure 64 links again.
