# What the slowest 1% wait for

**The problem.** At 40,000 chats a second the audit [added 25.1 to 25.7 ms at p99](the-new-path-timed.md), against a target of 25. We aimed for 21. **The changes here gain an estimated 2.5 ms, and do not make 25 certain.** [The performance page](../docs/internals/performance.md) has the final figures.

Figures are from VMs of 32 AMD EPYC cores that ran nothing else, with eight HTTPS links. Times are in ms, with nothing subtracted. The bare server's own p99 is about 3.

## Where they wait

We matched the gateways' request logs with each node's `gctrace`. This is `9a073c95`, in a calm trial of 7 s whose p99 was 27.

| Mean | Tap | Link | Round | Model | Vaults | Commit | Writing |
|---|---|---|---|---|---|---|---|
| All requests | 1.7 | 1.3 | 3.5 | 0.6 | 4.6 | 3.0 | 0.7 |
| The slowest 1% | 3.9 | 4.0 | 5.9 | 2.0 | 8.3 | 4.6 | 1.2 |

The least is about 6: half a round, two syncs of 1 ms, and the work. The servers computed on 15.9 cores and the generator on 4.8. On average nine more threads waited for a core.

1. **Bursts.** Three fifths of the slowest 1% fell in three spans of 50 ms, with 1.4 to 1.5 times the mean rate. Each tenth by which a half second's worst burst is higher adds 3 to 6 to its p99.
2. **Collections.** The busier gateway collected four times a second, for 7 to 9 ms each, and stopped the world for up to 7. In six calm trials, with various settings, 7 to 8% of requests overlapped one, but 16, 35, 38, 44, 46 and 80% of the slowest. For taps that was 2 to 3%, and 10 to 36%.
   Slow requests last longer and bursts bring collections on, which together would explain about 17% and 6%.
3. **The host.** With over 1.5 stolen cores the p99 was 60 to 780, whatever we changed.

## The method

Fourteen separate trials of 7 s told no variants apart, since half were starved. So within one long trial, every node drew the same settings at random for each half second. A robust regression over those slots also allowed for stolen time, the rate and its bursts.
It left out slots with over 0.6 stolen cores, and assumes that changes add up. A slot's p99 is not a trial's, which the worst few slots decide. [`knobs.patch`](../experiments/tappath/knobs.patch) has the second set of settings, and the script.

## Each change by itself

| 403 slots; standard errors 0.15, 1.0 and 0.04 | Median | p99 | Cores |
|---|---|---|---|
| **500 MB between collections** † | 0.0 | -1.1 | -0.13 |
| Look at the clients every 0.5 ms, not every 1 | -0.1 | +2.9 | +0.48 |
| Another loop joins at 0.3 ms of work, not 1 | 0.0 | +1.0 | +0.33 |
| One more thread for each tap | +0.2 | +1.4 | +0.19 |
| For each vault and replica | -0.3 | -0.3 | +0.03 |
| Short time slices in the kernel, so that a woken thread runs at once: taps; replicas; vaults | +0.2; +0.3; 0.0 | +1.3; +1.6; +0.9 | +0.19; +0.10; +0.03 |
| Go's monitor thread wakes every 0.5 ms, not every 4 | +1.1 | +5.1 | +0.98 |
| No timer slack on any other thread | +0.2 | +2.1 | +0.39 |
| Rounds of 4 ms; of 5 | -0.5; -0.5 | +1.7; +1.2 | +0.91; +0.56 |
| Frames go to the tap early from 40 KB | -0.1 | +1.0 | +0.06 |

**Our wrong guess** was that more eagerness would cut the tail. Whatever cost a core cost 2 to 7 ms, since the tail is made of moments in which the machine is full. So we tried the other direction.

| 359 slots; standard errors 0.09, 0.5 and 0.05 | Median | p99 | Cores |
|---|---|---|---|
| **A reader takes no breaks while threads are spare** | -0.1 | -1.4 | +0.07 |
| **Another loop joins at 2.5 ms of work** (we kept 2) | +0.1 | 0.0 | -0.13 |
| Look every 1.5 ms; every 2 | +0.8; +1.6 | +0.9; +1.5 | -0.23; -0.36 |
| Two threads for the lighter taps | +0.1 | +0.6 | -0.20 |
| Four for the busiest; seven | 0.0; +0.1 | -0.3; +0.4 | -0.03; -0.03 |
| The monitor thread wakes every 20 ms | -0.1 | -0.1 | -0.13 |
| 4 ms of slack on every thread | +2.2 | +6.1 | -0.59 |
| Time slices of 6 ms | +0.2 | +1.0 | +0.01 |
| Rounds of 7 ms | +0.4 | +0.1 | -0.28 |
| Profile-guided optimisation † | -0.4 | -0.6 | -0.24 |
| Huge pages for the heap † | +0.1 | +1.2 | -0.04 |

† These cannot change within a trial. Each had two trials against two, so the errors are larger. The log counts a request's wait from the look before, and so overstates what looks gain or lose. The gateway's rows are in [its account](gateway-account.md#the-last-milliseconds).

The reader was timed with no break from four threads on. As built, it also takes one when other readers leave fewer than three, so that a flood still cannot keep the network waiting.
The monitor thread is what takes a thread's place when a sync blocks it, so we did not slow it further.

**Profile-guided optimisation** saved 1.6% of the cores here, and 3% and nothing in two other comparisons. Little was in the taps, whose time is mostly the kernel's, assembly and cache misses. The profile was of every role, under quick chats, paced HTTP/2 and agents, but had only 20 s of samples.
Each program would compile all its packages apart, and both parties would have to trust a binary input of the sealed box's build. We left it out.

## The collector

A tap's or a gateway's headroom now grows with the objects that it allocates each second, up to 512 MiB. Large bodies are few objects, and slow streams allocate little, so neither gets more.
At first every role had that, whatever its memory, so a small container could have been killed. The heap now grows for this reason only up to a quarter of the machine's memory or the control group's limit. That changes nothing on the machines that we timed.

| In trials of 35 to 40 s, with random settings | Before | After |
|---|---|---|
| The busier gateway: collections a second | 3.0 to 3.5 | 0.7 |
| The busiest tap | 1.1 to 1.2 | 0.3 |
| Of the slowest 1%, those that overlap a gateway's collection | 45%, 57% | 5 to 9%, and once 34% |
| A tap's | 16%, 20% | 6 to 14%, and once 31% |

A heap's first growth takes page faults, so we also timed short trials on new clusters. These are five pairs of 7 s, in turn, with a seed for each pair, and all other changes in both.

| | Before | After |
|---|---|---|
| Stolen cores | 1.5, 0.3, 1.9, 1.0, 0.1 | 0.4, 0.1, 1.9, 1.2, 0.0 |
| p99 of the whole answer | 813, 38, 51, 42, 57 | 74, 33, 594, 138, 34 |
| Not answered, of 280,000 | 37,849, 485, 1,032, 1,638, 2,510 | 410, 0, 9,094, 6,156, 0 |

It won both calm pairs, and **lost both pairs in which both were starved.** Those two were slowest in their first quarter second, when heaps may still have been growing. We did not show that. Three more pairs, with 3.5 to 7.8 stolen cores, all had a p99 over 400.

A collection can still hold up a frame. Go has no way to keep its idle workers off the other threads, or to stop the world without waiting for a thread that has no core.

## What stands in the way

- **One burst is the p99.** In a trial of 8 s, a span of 50 ms at 1.5 times the rate is nearly 1% of the requests. So the seed matters: the two calm trials above had such bursts, and a p99 of 33 and 34. The machine then needs about 27 cores, and [is full](threads.md#the-roofline).
- **No large cost is left to cut.** In a tap's profile SHA-256 has 11%, copying 4%, and no other function over 3%. The settings that save cores save 0.1 to 0.4 each, mostly for more delay, and the target of 4 added cores is over 2 away.
