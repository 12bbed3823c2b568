# Idle work, and the compute claim

An operator could train all day and stay green, because taps see only what crosses a link. The remedy is to leave the accelerators no time: whatever they do not spend on answers, they must spend on work that can be checked.
[compute](compute.md) is about how that work is seeded, credited and drawn. This entry is about the work itself, the stand-in's hardware, and what the office concludes. [docs/compute.md](../docs/compute.md) describes the result.

## The function

It must give a CPU's bits on a GPU, and be limited by the same tensor cores that training needs. If anything else limited it, the tensor cores would have time left over, and nobody could tell. So it is a chain of int8 products,
and the question was how to hash all of each. We compared the options on paper, for a card that does 10¹⁵ int8 multiply-adds and about 1.7 × 10¹³ plain integer operations in a second, and a width of 16,384.
An entry's product then takes as long as 280 plain operations.

| How each entry reaches the result | Plain operations for an entry | Verdict |
|---|---|---|
| SHA-256 over all the int32 entries | about 100 | A quarter of the card's time would not be on its tensor cores |
| SHA-256 over the next activations only | about 25 | Cheaper, but a hash wants its input in order, and a kernel makes it in tiles |
| A plain sum of each row | 1 | The sum can be had without the product: multiply by the sum of the weights |
| **A sum of each row after a mixing function, and SHA-256 over the sums** | about 10 | Chosen. A sum is the same in any order, and the mixing keeps it from being factored |

The sum need not resist collisions, since the operator chooses none of its inputs. It need only be unknown until every entry is. The first design had square matrices. Rows became a number of their own because a square step at that
width would keep a request waiting for 4 ms.

[Real cores](real-cores.md) came later. The portable Go code does 1.1 × 10⁹ multiply-adds a second on one core of an AMD EPYC (`go test ./idle -bench Unit`). The known answers came from a separate implementation in Python.

**We could not get a GPU**, so the table is arithmetic and nothing more. `experiments/idlegpu` has a worker that was written for the measurement, and has [run only in an interpreter](bands.md#the-worker-for-gpus). We expect the largest honest shortfall on real hardware to be
the distance between a card's datasheet and what it sustains on random data.

## The stand-in's hardware

**One pool for a machine's gateways.** An equal part for each would be simpler. But the reference load sends 41% of its requests to one of four links, and a user may send all to one, so one accelerator would have carried
a quarter of what it promised. The gateways share a timetable of four words in a mapped file. It has no lock, because tests pause and kill gateways.

**Idle work claims time after it has passed.** Sleeping through each step of 0.33 ms would wake a process 3,000 times a second, and every late wake-up would be lost capacity. That alone would have given idle work no
effect on requests by construction, so a request that arrives during a step is made to wait for its end.

**Wrong guesses.**

- We thought that half a second of catching up, with seeds that last a second, would outlast any busy machine. With a load average of 200 on 32 cores, an honest operator had 14 to 16% unexplained. Spare time can now be claimed for two seconds, and a seed lasts three.
  With a load average of 40 to 90 it then had 1.2 and 1.8%, though single epochs of two seconds reached 7.6%. We did not repeat the run at 200.
- In that same run, one accelerator under overload answered 76 requests a second, and not 180. Whenever a worker woke late, its time went to idle work. A worker that still has requests may now book the time that it overslept, and the second run answered 182.
- Spare time at first gathered before there was any seed, so the first epoch earned more than its capacity.

## The claim

**An epoch's length is not real time.** It leaves out the time that a seal takes to commit, is capped when the seal is late, and starts again when the replicas do. Each of those would have hidden training.
The replicas' watches have real time, but only to a tick. Seals had a date in whole seconds, so we made that milliseconds. The price is that a clock which jumps ahead shows as unexplained compute.

**Credit is not earned when the work is done**, but when it is committed. We wanted each epoch's figure to bound that epoch's training, and that cannot be had cheaply.

| Allowance for work that is carried into a period | Of an epoch of 10 s | Covers |
|---|---|---|
| None | 0 | Not even an honest gateway's results in flight. The margin from 3,000 samples is 0.1%, and what gateways hold differs by more from one seal to the next |
| **What an honest gateway holds** | 1% | Every operator that does not hold work back on purpose. Chosen for `unexplained` and the finding |
| A seed's expiry | 30% | Idle work that is held back, but not answers |
| **The longest that an exchange may last** | all of it | Everything. Chosen for `other_work_hours` |

Holding back gains an operator nothing in the end. The work that it holds is missing from the earlier epoch, and shows there.

**A shortfall is never a violation**, so the claim is then unconfirmed. We considered letting any epoch over budget keep a period unconfirmed, as a gap does for coverage. One outage would then spoil the inspection's whole life,
while the period's own share already bounds the total. But a long honest past would dilute a new training run, so the latest epoch must be within the budget too.

## What the drills showed

[The drills](runs-of-the-drills.md#covert-training) have the figures. Two fall short of what we aimed for. At 93% of full load, the worst of twenty honest epochs had 3.5% unexplained, where the aim was 3%.
And with one accelerator at half load, queueing makes p99 vary by 13 ms between runs, so they cannot show that idle work adds at most 2 ms. A step that a request waits for also delays all that queue behind it, so the cost there may well be more than one step.

## What is left

- On a GPU, nothing puts requests before idle work.
- A gateway reads its capacity when it starts. After an amendment that first declares one, it does no idle work until it is restarted.
- An answer earns when it ends. At a real model's pace, an epoch in which traffic rises is short by the answers that are still open, and short epochs can be over budget for that alone.
