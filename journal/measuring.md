# Telling a change in the code from a change in the host

Two runs of one build, at 20,000 requests a second on one VM with 32 AMD EPYC cores, have had p99s of 17 ms and of over 3,600. The difference was the time that the hypervisor stole,
which the benchmark did not show. So a gain could not be told from luck, and a collapse on a busy host could not be brought about on purpose.

## What is beside each trial

- **Stolen and idle cores**, from `/proc/stat`, over the measured period. A slow trial with idle cores is waiting for something, and is not short of processors.
- **The floor.** No design can release an answer sooner than one message to every replica, a sync, and a majority's replies. [lab/floor](../lab/floor/floor.go) does only that,
  25 times a second, on the cluster's own disks and during the trial. What the audit adds at the median is then given in floors, which can be compared between machines.
  The cluster's own syncs raise the floor, which flatters that ratio. So the bare server's trial has a floor too, which shows by how much.
  Do check it: [on 89 machines](runs-on-many-machines.md#eighty-nine-machines), a build that was slower looked better in floors, because it had raised the floor by half.
- **The audit's own cores**, which are the cluster's less the bare server's. CPU for each request mixed those with the model and HTTPS, which the operator pays for anyway.

A trial now lasts 20 s, with 200 samples every 10 s, so it always spans two draws. It used to last 9 s, with a draw every 5 s. It counts only once its last epoch has all its verdicts.

Across hosts, [experiments/scale](../experiments/scale/README.md) does the same by a timetable, with the floor measured from four of the taps' hosts.

## Noise

`tapseal bench --noise 0.1` puts a thread of real-time priority on each core. It spins for 1.5 to 4.5 ms at a time, at random moments that a seed fixes, and the cores are independent.
The bare server gets the same noise, and each trial says what share was really taken: 9.9 to 10.2% for a stated tenth.

We considered three other ways, and built none of them.

| Way | Why not |
|---|---|
| Busy threads of ordinary priority | The scheduler favours a thread that has just woken, so a server mostly gets its core at once. The share that is lost depends on the victim |
| A cgroup's quota, or stopping every process | All cores stall together, which costs a request one pause. A hypervisor takes them one by one, so each hand-off is another chance to stall |
| Spinning in an interrupt, with BPF | It is the most faithful, since the kernel would not move a thread off the core. It needs a library, and far more privilege |

Our noise is milder than a hypervisor's in that one respect. It is enough to show the fault. On 14 cores of a shared VM, at 3,000 requests a second, `ef129ae` had a p99 to the first token of 152 ms
with a tenth taken, while the bare server had 5.6.
