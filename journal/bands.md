# Checking one band of a unit

**The problem.** A unit of [idle work](idle-work.md) for a GPU has 7 × 10¹³ multiply-adds. A core needed 232 s for it, so a checker needed 193 cores for 3,000 samples an hour, or a card. Smaller units would spend their time on making weights.

Rows never mix, so 32 rows of a tall unit can be computed alone. The question was how to commit to them.

| Commitment to a unit's 1,024 bands | Results of 12,000 cards | A skipped band that is drawn is caught | Against it |
|---|---|---|---|
| A Merkle root. After the draw, the operator computes the unit again and reveals a path | 2.7 MB/s | always | A vault needs a working card before its deadline, so a dead worker would convict an honest operator. Openings, the relay and the tap all change |
| 16 bytes for each | 2.8 GB/s | always | Five times a busy site's prompts |
| A byte for each | 175 MB/s | 255 times in 256 | A seed holds 16 units, too few to keep a gateway's cards busy |
| **A bit for each** | 22 MB/s | half the time | Chosen. The margin of 3,000 samples doubles, from 0.1% to 0.2% |

Only the last was built, and the sizes are arithmetic. We had planned the first. But an honest operator already leaves tens of points unexplained, so a tenth of a point is the cheapest price in the table.

**The tap hardly knows.** It still counts results of 16 bytes. With bands, each is 128 bits of a unit, and earns that part of its work. So nothing that is stored changed its form.

**The band comes from the draw's VRF outputs,** which exist only once the results are sealed. We first meant to take it from the sample's position, as the unit is. But positions are whole microseconds, so a fast accelerator would have bands that are drawn less often than others, or never.

**The bound doubles** for every account from the epoch before bands begin, and for good, since a seed can outlast its terms. The sites' joint bound is computed apart, and we nearly missed it. With either doubling taken out, the bound covered the truth in 346 of 400 trials.

## Measured

`go test ./idle -bench Band`, three times, on one core of a very busy AMD EPYC VM:

| Rows × width × steps | One band |
|---|---|
| **32,768 × 8,192 × 32** | 0.23 to 0.26 s |
| 32,768 × 6,144 × 57 | 0.21 s |
| 32,768 × 4,096 × 128 | 0.20 s |

We kept the widest, in which mixing should cost a card least. At other times that VM's cores ran at under half this speed. A sample that fails is computed twice.

With this shape in `TestTwelveThousandAcceleratorsCostFewRecordsAndFewReplays`, ten seconds of work made 14,991 records, where units without bands make about 1,880.
A connection's eight seeds now hold 1,024 units, and not 8,192. By arithmetic, that keeps about 250 cards busy.

On real processes, `tapseal drill --accelerators 1 --epochs 10 --epoch 3s --samples 300 skipped-bands=0.1` had 156 of 3,146 samples fail, where 157 were predicted.
In a cluster with the shape for GPUs, a worker that guessed every bit failed 12 of 32.

## The worker for GPUs

It has since become [a package](gpu-worker.md). In Triton's interpreter, three paths of `experiments/idlegpu` give the Go code's bits on the seven small tasks of `cpu.jsonl`, and eight tilings compile for Hopper's tensor cores. **None has run on a card,** since none could be had. `tune.py` is ready to compare them with the card's bare product.
