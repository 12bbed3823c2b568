# The tail: it was the audit's own use of the disk

**The problem.** At 24,000 requests a second a median answer took 12 ms, and the p99 was 26 to 50. [pipes.md](pipes.md) had blamed the load's bursts and the
busiest link's compression, and cleared the draw. Both were wrong.

Unless it says otherwise, a figure is from a VM with 32 AMD EPYC cores and one virtual disk, at 24,000 a second, with 5 s epochs of 200 samples. Variants took
turns, three times, under the same requests. Each figure is one trial's p99 of the whole answer, in ms. A star marks a trial in which the host stole a core or more.

## Taking things away

| Trials of 5 s | p99 | Median |
|---|---|---|
| As it was | 30, 26, 32 | 11.5-13.1 |
| Huffman codes only, for everything: 60 µs less a request, and far too much to store | 42, 33, 37 | 11.3-11.6 |
| One sample an epoch | 30, 36, 38 | 11.3-11.7 |
| **The data in memory** | **17, 20, 18** | 8.8-9.1 |

So it was the disk, and not the processor. Each second's p99 then showed when: `27 21 19 40 36 23 21 21 37 31` is two epochs. A trace of the block layer
(`perf record -e block:block_rq_issue -e block:block_rq_complete`) showed why. The disk took 13,500 requests a second and had one in flight three quarters of the time, so a little more made a long queue.
Its longest silences, of up to 11 ms, nearly all fell in 150 ms of each epoch, while nine vaults freed their files. The second before that was the reveal.

**There were two causes, and each hid the other.** That is why taking the draw away had once shown nothing.

| Trials of 11 s | p99 |
|---|---|
| As it was | 53, 45, 33 |
| Never pruning | 54\*, 37, 36 |
| Pruning slowly | 72\*, 39, 34 |
| Pruning slowly, and one sample an epoch | 34, 25, 26 |

The second and third rows of the first table, and the second and fourth of this one, also had the staggering that lost below.

## What we kept

**Openings and votes go in batches.** [Spreading a draw](full-vault.md) over seconds had undone its batching: a vault sent what had gathered during its last call, and that was now one opening.
Each cost every replica a new file, a sync of its folder and four Raft syncs, one for the reveal and one for each vote. A vault now posts at most every 300 ms, and a checker every 200, unless they have a backlog.
The first opening still goes at once, so the deadline of silence is as far off as it was. An epoch's last verdict comes up to half a second later.

**Pruning takes its time.** A vault freed 500 MB a second, whatever it held. It now frees half of what it holds in a second, between 10 and 512 MB. An hour's files go as fast as before,
a short epoch's take a second or two, and pruning that falls behind speeds up. At 2,000 a second the disks now peak at 1.3 to 1.6 epochs' worth and fall to 0.55-0.66, where they had fallen to 0.40-0.50.

| Trials of 11 s | p99 | Replicas' µs a request |
|---|---|---|
| As it was | 39, 45, 35 | 63-68 |
| **With both** | **25, 31, 31** | 58-59 |
| and the rounds below | 44\*, 31, 27 | 58-60 |
| and the draw spread over 3 s of the 5, not 1.7 | 38, 35, 26 | 60-61 |

An earlier set of 21 trials, which would have told the two apart, met a busy host. Its p99s ran from 54 to 609 ms in no order, and we draw nothing from it.
At a real model's pace, on 12 busy Xeon cores with the data in memory, the two changed nothing that six pairs could show: the p99 to first token was 46-120 ms with them and 27-75 without, and lower in three of the pairs.

**Shorter rounds when vaults are far away.** A round [lasted as long as a confirmation](batching.md), so vaults that took 5 ms over a network had rounds of 8, although two frames may be in flight. Now it lasts half as long as a
confirmation. We meant to follow only the wait beyond the fastest lately seen, and built that too. It did no better, and needs a minimum, which one lucky sample upsets.
On the 12 Xeon cores, at 2,500 a second with the data in memory, and with the vaults' acknowledgements held back inside the gateway:

| p50 / p99, three runs | Held 4 ms | Frames a second | Held 9 ms | Frames a second |
|---|---|---|---|---|
| As long as a confirmation | 12.2-12.3 / 17.3-17.5 | 500 | 20.0-20.3 / 27-28 | 340 |
| Beyond the fastest | 9.6-10.0 / 13-26 | 980 | 16.5-16.8 / 24-26 | 590 |
| **Half a confirmation** | 9.7-9.9 / 13.1-13.9 | 980 | 17.5-17.8 / 22-24 | 500 |

It is not free: at so low a rate the extra frames took 30% more CPU. At a real model's pace, where the processor is what runs out, that raised the p99 to first token in three pairs of four (37-54 ms against 23-44).
So a gateway with 512 exchanges running keeps the longer rounds, and its frames and CPU are then what they were. On [real machines](scale.md) whose vaults took 3.5 ms, the change made no difference, as it should not.

## What lost

| Idea | Result |
|---|---|
| Huffman codes only for answers (`experiments/literals`), with prompts compressed 16 KB at a time as they come | Encoding a frame took 1.5 ms, not 1.9, and the median fell by as much. The p99 did not: 38, 38, 40 against 27, 39, 29. It stores 0.625, not 0.597, and writes zstd's headers by hand. |
| Staggering the vaults, which get equal shards and so all write zeros and change files in the same sync | We were sure of this one. 27, 39, 29 against 30, 26, 32. |
| 128 KB or 2 MB of zeros ahead | 32, 36, 33 and 33, 35, 33. |
| Vaults waiting 1.7 ms for the rest of a round, not 1 | 6 µs less, and slower confirmations. 43, 33, 33 against 65\*, 42, 30. |
| `GOGC=400` | 32, 50, 33, and 20 µs more. |
| Three frames in flight | Nothing until vaults take 9 ms, and then under 1 ms. |
| A profile-guided build, from all roles, leaving out the model so as not to make it cheaper | 990, 992, 973 µs against 985, 988, 981 (Xeon, 6,000 a second). What is hot is the kernel, assembly and zstd's own loops. It would also compile everything a second time. |

## Overload: measured, not mended

An overloaded gateway takes 4,096 exchanges before its taps refuse any. With 22,000 a second offered to the 12 Xeon cores, about twice what they can do, the p99 of those admitted was 2.0 to 2.9 s.
With a limit of 512 it was 220 to 380 ms, and with 128 it was 78 to 118. But the same queue is what carries a busy link through a pause with no request failing: 512 is 50 ms of one, and 128 refused some at a rate that the cores could bear.
The limit would have to fall only once a queue has stood for seconds while answers flow. [That was built later](slowest.md#a-link-that-surges).

## What is left

**The highest rate hardly moved.** [Three searches](runs-on-one-machine.md#the-latest-searches) at `9647810` gave 23,000, 23,893 and 22,283 a second. In turn with them, `c4df02b` gave 18,556 and 16,133 on a busy host, and 22,246 on a quiet one.
Above 26,000 a second the p99 climbs steeply, as it did. We did not trace that, and expect that it is bursts on a full processor.

Between reveals a second's p99 is about 20 ms, and during one about 30. An opening and its three replays still take some 25 ms of CPU, over all roles, and the benchmark draws 48 times as often as the Accord does.
To judge by their sizes, about half of the disk's requests are three replicas syncing every frame of four taps, which separate disks would not notice.
