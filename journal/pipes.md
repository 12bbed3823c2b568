# Pipes: a cheaper frame, and what the tail was made of

**The problem.** After [the first round of tuning](speed.md), 20,000 requests a second still added 28 to 32 ms at p99, and [on separate machines](scale.md) the cost
followed frames. At 1,000 requests a second and 700 frames, the nodes made 130 context switches for each frame. A vault made twelve for each sync.

Unless it says otherwise, a figure is from a VM with 32 AMD EPYC cores and one virtual disk, in trials of 5 s with four links. The variants took turns, and each
is given as p50 / p99 of the whole answer in ms. The host's other tenants often moved a p99 more than any variant did, so only trials on a quiet host are compared,
and medians are more to be trusted than tails. [runs-on-one-machine.md](runs-on-one-machine.md) has the final figures: in three searches each, taken in turn, the highest rate within 25 ms went from 9,800-18,600 a second to 22,000-24,700.
That includes [the vaults' lighter upkeep](full-vault.md).

## Where a slow answer's time goes

We stamped every request at nine points, at 22,000 a second, once pipes were in. Means in ms, from one quiet trial:

| | To the gateway | Model | Wait for a round | Encode | Vaults | To the tap | Replicas | Release |
|---|---|---|---|---|---|---|---|---|
| All requests | 1.4 | 1.3 | 2.7 | 2.3 | 3.9 | 0.4 | 2.4 | 0.2 |
| Those around p99 | 2.7 | 3.3 | 5.7 | 4.3 | 8.5 | 0.6 | 3.6 | 0.5 |

We had hoped for one culprit. Every stage doubles, in the load's bursts, and five in six of the slow requests are on the busiest link. We also blamed the draw, and
were wrong: with one sample an epoch and not 200, p99 was 28 to 38 ms against 30 to 33. The disk does count. With the data in memory, 20,000 a second gave 10.7 / 20 against 14.2 / 30.

## What we kept

**Pipes.** gRPC hands each message to a writing goroutine at one end, and from a reading one at the other. The link, a gateway's writes and a tap's batches now each
have a TLS connection of their own, with five bytes before each protobuf. The goroutine that has a message writes it, and never waits: what the kernel will not take is queued,
within the window that each caller already had. The method is named in the TLS handshake, so pipes share gRPC's port, keys and table of roles, and handlers see the
same stream interface. We had to write what gRPC gave us: a limit on size, and pulses that find a silent peer in 15 s. It is about 400 lines.

| On 8 Xeon cores, 1,000 a second; two runs | Frames a second | Nodes' cores | Switches a second |
|---|---|---|---|
| gRPC | 662, 700 | 3.9, 3.8 | 90,000, 96,000 |
| Pipes | 717, 720 | 3.4, 3.4 | 79,000, 81,000 |

That is less than we expected. Of a vault's remaining switches, a third were waits for the disk, and nearly a third the runtime's monitor thread.

**Zeros ahead.** Syncing a file that grows waited four times: for the data, the block maps, the inode and the flush. A vault now writes up to 512 KB of zeros ahead of
a busy file's shards, so that most syncs only overwrite, and wait twice. Reusing old files would do the same, but pruned ciphertext would linger. The price is
that each byte is written twice, that replicas on the same disk commit about 0.2 ms later, and that a torn end can have holes, which `fsck` has to know.

**Naps.** A Go timer counts whole milliseconds while its process waits for the network, and we had added 1 ms of timer slack to that. The three sleeps on
a request's path now use a kernel timer. The tap's was then halved.

**Slack for the monitor thread alone.** With slack on every thread, the scheduler's own pause of 3 µs, before it takes a goroutine from a busy thread, lasts as long as the slack.
A node now starts with 4 ms, and any thread that naps gives it up, which the monitor never does. Resetting all other threads once at the start did not work: some cannot
be reached without privileges, and those that the monitor starts inherit its slack. So it is done at every nap. That system call takes 0.2 µs of a nap's 70 µs of CPU
on a busy Xeon VM, and merely asking which thread this is, to do it only once, would take 0.1.

**A race.** Ending busy segments sooner should have helped, and made p90 5 ms worse in every quiet trial. While a frame was being compressed, a newer block of requests could take a
place before it in the order of confirmations, miss its flush, and hold it up for a round. Smaller segments only made that more frequent. A frame now takes its place first.

| Each against its neighbours, run in turn | Rate | p50 / p99 |
|---|---|---|
| gRPC | 20,000 | 17.8 / 35 |
| Pipes | | 14.2 / 30 |
| Pipes and naps | | 13.4 / 28 |
| Pipes and zeros | | 13.0 / 25 |
| gRPC; four runs | 22,000 | 16.0-17.4 / 31-33 |
| Pipes, naps and zeros | | 12.4-13.2 / 28-32 |
| and slack for the monitor alone | | 12.4-13.3 / 30-33 |
| gRPC; one run | 22,000 | 16.3 / 31 |
| Pipes, naps, zeros and the race fixed | | 12.9 / 32 |
| and slack for the monitor alone | | 12.5 / 27 |

On a quiet host the slack saves a ninth of the switches and little else. On a busy one it gave the lower p99 in six pairs of six, as in 43 ms against 46 and 58 against 64. (On a very
busy one, at 25,000 a second, it won two of four.)

Cores did not fall. Rounds [follow the vaults' speed](batching.md), so quicker vaults bought 980 frames a second where there had been 550 to 730, and the saving went into latency.

## What lost

| Idea | Result |
|---|---|
| 4 ms of slack on every thread | 7% less CPU, and 1 ms more at the median. A paced model's steps would be late too. |
| Segments of 64 or 128 KB on a busy link, to compress on more cores | Once the race was fixed, 0.5 ms at the median, for 2 to 3% more to store. |
| Compressing each 24 KB of requests as it comes | 0.2 ms. |
| No wait for the rest of a round in the vaults, or half of it | A quarter or more extra syncs, and no lower p99. |
| Rounds of 3 ms, with shorter waits everywhere | 1 ms at the median, for half as many syncs again. The p99 did not move. |
| Three frames in retention, not two | Nothing beyond the noise. |
| Half the threads, or two thirds more | Worse, and no change. |
| A larger heap, or huge pages | No change, and nothing that a busy host let us see. |

Each was a constant or a few lines, so none is kept in `experiments/`. Not tried: profile-guided builds, since most of the profile is the stand-in model; checking fewer of a tap's signatures,
which are a seventh of a replica's work but are what a seal rests on; and refusing by queue delay, so an overloaded cluster still queues for most of a second before it refuses.

## What is left

[tail.md](tail.md) goes on from here, and finds that the draw did count. What we believed then follows.

The busiest link. Compressing its prompts takes 80 µs each, which is three quarters of a core at 9,000 a second and more than one in a burst, while the model takes most of the other cores. Then twelve processes
take turns at one disk with one queue. Neither is so on separate machines.
