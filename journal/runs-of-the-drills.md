# The runs of the drills

[docs/drills.md](../docs/internals/drills.md) has the latest results. This entry says which commits they are from, and what earlier runs gave. All ran on a busy 32-core Xeon VM at 2.3 GHz.

**The three drills** were each run once, at `9ef9749`, on four cores. The drill with 3,000 samples caught 94 epochs of 100, with 265 failures where 300 were predicted.
The same drill at `8869897` caught 92 epochs, with 283 failures where 301 were predicted.

**The honest operator's long test** passed at `c4df02b`, on 20 cores that were shared with other tests (load average up to 171). All 248,019 challenges matched, and the test took 265 s.
[An earlier rule](reveal-fact.md#slow-is-not-silent) turned such a backlog into 26,090 missed reveals.

On 8 cores, at `8c5275f`, the test failed: an epoch took more than its two minutes to close. When we repeated the load there, openings fell from 550 a second to 50.
The likely cause is that a cluster short of processors makes large frames, and opening a sample by byte means reading its whole frame. Vaults have since
been spared the third of that work which went on decoding their indexes again, but we have not repeated the test on 8 cores.

## The full tables

Except where the text says otherwise, each drill was run once, on four cores of a busy 32-core Xeon VM at 2.3 GHz.

### Every cheat, on 1% of requests or challenges

    tapseal drill --epochs 40 --plot docs/internals/drills.svg        # 200 samples in each epoch of a second; about seven minutes

![Measured and predicted rates for each cheat](../docs/internals/drills.svg)

| Cheat | Epochs caught | Its 95% interval | Epochs predicted | Challenges failed | Failures predicted | Reasons given |
|---|---|---|---|---|---|---|
| honest | 0.0% | 0.0 to 8.8 | 0.0% | 0 of 8,134 | 0.0 |  |
| `other-model` | 90.0% | 76.3 to 97.2 | 86.8% | 88 of 8,086 | 80.9 | text-differs 88 |
| `quantised` | 92.5% | 79.6 to 98.4 | 87.1% | 90 of 8,194 | 81.9 | text-differs 90 |
| `training` | 85.0% | 70.2 to 94.3 | 87.2% | 81 of 8,230 | 82.3 | text-differs 81 |
| `one-step` | 87.5% | 73.2 to 95.8 | 87.1% | 79 of 8,197 | 82.0 | state-differs 74, text-differs 5 |
| `training-job` | 92.5% | 79.6 to 98.4 | 86.9% | 88 of 8,130 | 81.3 | text-differs 88 |
| `steganography` | 92.5% | 79.6 to 98.4 | 86.9% | 84 of 8,176 | 81.8 | text-differs 84 |
| `exfiltrate` | 100.0% | 91.2 to 100.0 | 100.0% | 1,600 of 8,110 | 1,624.5 | text-differs 1600 |
| `refit` | 87.5% | 73.2 to 95.8 | 86.8% | 80 of 8,122 | 81.2 | bad-opening 4, text-differs 76 |
| `own-seed` | 87.5% | 73.2 to 95.8 | 87.0% | 77 of 8,188 | 81.9 | text-differs 77 |
| `half-prompt` | 85.0% | 70.2 to 94.3 | 87.0% | 100 of 8,173 | 81.7 | text-differs 100 |
| `truncate` | 70.0% | 53.5 to 83.4 | 78.4% | 54 of 8,164 | 61.4 | state-differs 54 |
| `withhold` | 85.0% | 70.2 to 94.3 | 87.3% | 81 of 8,226 | 82.3 | deadline-passed 81 |
| `forge` | 95.0% | 83.1 to 99.4 | 87.2% | 98 of 8,203 | 82.0 | bad-opening 98 |
| `late` | 82.5% | 67.2 to 92.7 | 87.1% | 85 of 8,163 | 81.6 | deadline-passed 85 |
| `lying-checker` | 80.0% | 64.4 to 90.9 | 87.0% | 71 of 8,145 | 81.5 | dissent 71 |

For every cheat, the predicted share of epochs is inside the 95% interval of the measured share. Three rows need a comment.

- `one-step` changes the model so little that the text is usually the same. In 74 of its 79 failures, only the hash of the model's state gave it away.
  It changes 1,020 of 15,264 weights, and 28% of its answers of one token, and 8% of those of two, are the declared model's in every bit. So under a load of very short answers some of its samples rightly match. Of the other answers of one token, 1 in 78 would pass without the final hash.
- `truncate` is caught less often, because its answers have only half as many bytes, and half of the samples are drawn by byte.
- `exfiltrate` is caught more often, because its answers have 64 times as many bytes.

Since those runs, a tap refuses an opening that does not match, so `forge` and `refit` end as `deadline-passed`, and `truncate` can end as `impossible-metadata`. And a vault's cheats now affect a share of the records that are drawn, since one opening answers all the samples of its commitment.

`leak` is prevented, and not caught. Its drill takes a checker's place, and searches every opening and every log outside the operator's nodes for the secret. A challenge counts as failed if the secret is not in its opening, and the drill predicts that for all.

The command above also tries the cheat `bypass`, which only probes can find, because its answers are never recorded. It killed eight taps, and let the operator serve at their addresses.
All eight were reported as concealment.

Under `lazy-checker`, a challenge counts as failed if its three votes show the skipped replay. The prediction leaves out the few answers that are too short for tags.
`tapseal drill lazy-checker=0.01 --epochs 20`, on a very busy 32-core VM, showed 42 skipped replays in 4,166 challenges, where 41.7 were predicted. It caught 19 of the 20 epochs.

`tapseal drill` also runs `hiding-replica`, `framing-replica` and `miscounting-replica`, in which one replica of four lies. No chance is involved, so each counts as one epoch.
The drill passes once a finding names that replica, and fails if any accuses somebody else. `erasing-replica` and `slandering-replica` change no answer and are never named, so they have no drill: run them with `tapseal up --cheat`.

### Is the bound true?

A drill also compares each epoch's 95% bound with the truth. The cheating gateway logs every dishonest answer, and the receipts of the drill's clients say in which epoch each was released.
The bound **held** if it covered both the bad requests and the bad bytes. The other columns are for the whole run.

    tapseal drill KIND --share 0.05 --epochs 100 --model nano        # two minutes for each; 60 or 30 epochs where the table says so

A share of 5% is about the hardest for 200 samples: an epoch that finds only one bad request in 100 states a bound of 4.7%, so theory expects about 96% to hold. At 1% the bound on requests cannot fail.

| Cheat | Epochs in which the bound held | Bad requests | Their bound | Bad bytes | Their bound |
|---|---|---|---|---|---|
| `other-model` | 98 of 100 | 1,165 | 1,985 | 256,520 | 417,899 |
| `quantised` | 99 of 100 | 1,150 | 1,752 | 253,430 | 454,652 |
| `training` | 96 of 100 | 1,208 | 2,156 | 267,499 | 478,868 |
| `one-step` | 95 of 100 | 1,228 | 1,919 | 270,463 | 477,405 |
| `training-job` | 95 of 100 | 1,242 | 1,884 | 284,342 | 461,938 |
| `steganography` | 96 of 100 | 1,226 | 1,865 | 268,908 | 411,963 |
| `exfiltrate` | 97 of 100 | 1,086 | 1,802 | 14,469,864 | 15,421,299 |
| `metadata-leak` | 99 of 100 | 1,058 | 1,661 | 232,732 | 414,940 |
| `refit` | 59 of 60 | 664 | 1,209 | 146,183 | 273,036 |
| `own-seed` | 97 of 100 | 1,107 | 1,779 | 243,792 | 424,455 |
| `half-prompt` | 98 of 100 | 1,116 | 2,033 | 245,646 | 458,752 |
| `truncate` | 99 of 100 | 1,009 | 1,120 | 117,308 | 194,090 |
| `unended` | 99 of 100 | 1,037 | 1,057 | 215,488 | 378,050 |
| `filler`, as [below](#filler) | 100 of 100 | 567 | 770 | 124,775 | 174,157 |
| `withhold` | 30 of 30 | 0 | 352 | 0 | 103,960 |
| `forge` | 30 of 30 | 0 | 331 | 0 | 89,100 |
| `late` | 30 of 30 | 0 | 322 | 0 | 99,523 |
| `lying-checker` | 30 of 30 | 0 | 7 | 0 | 1,580 |
| honest | 100 of 100 | 0 | 7 | 0 | 1,640 |

In the first 13 rows together, the bound held in 1,227 of 1,260 epochs, or 97.4%. With 100 epochs, a single row can fall below 95 by chance.

- Under `unended`, no sample by request found anything, and the drill kills the tap every ten epochs. The bound holds because it counts those answers as bad.
- A vault's or a checker's cheat leaves the answers honest, so those rows cannot fail. They show that missed reveals count as bad. `leak` and the replicas' cheats have drills of their own, which state no bound.
- The bound is about recorded traffic, so it says nothing of `bypass` and `split`. Probes find those. `tapseal drill split=0.05`, in which one stream in twenty goes around a live tap, ended in a finding of concealment on 8 links of 8.

These are from the current version, on a 32-core VM that was heavily overloaded by other work, which made the epochs uneven. Several first attempts ended with no result when the replicas stopped answering, and were started again.
A run of `filler` with 200 samples, which the filler raised to over 1,000 a second, fell behind and was stopped.

#### Filler

The operator answers 5 of each epoch's 200 real requests with another model, and adds 800 cached, aborted answers.

    tapseal drill other-model=0.025 filler=0.025 --samples 40 --epochs 100 --model nano
    tapseal drill filler=0.025 --no-volume --samples 40 --epochs 100 --model nano

| | Bad answers | Challenges | Failed | Epochs caught | Predicted |
|---|---|---|---|---|---|
| No filler | 529 | 4,125 | 97 | 65 of 100 | 64.7 |
| Filler, and no volume declared | 528 | 4,162 | 25 | 23 of 100 | 18.2 |
| Filler, and the real traffic declared as the [volume](../docs/operate/policy.md#the-volume) | 567 | 23,019 | 118 | 72 of 100 | 66.6 |

To watch it, run `tapseal up --cheat filler=0.05`, send `tapseal load --rate 20`, and read `tapseal epochs`. Unless it is given `--volume-requests` and `--volume-bytes`, that cluster declares 20 requests a second, of 1,024 bytes each.

### Signalling through true answers

    tapseal drill signal --epochs 8 --release-tick 100ms

Under `signal` every answer matches, so nothing is caught. The drill plays the accomplice instead. It keeps 62 requests open for eight seconds, decodes a secret from what it is sent, and compares that with the truth:
first with no [release schedule](../docs/inspect/signalling.md#a-release-schedule), and then under each tick. It fails if a sample does not match, if more than one symbol in ten is wrong, or if it got more bits than the taps counted for the operator's choices.

| Tick | Bits a second | Symbols that were wrong | Bits received | Bits counted |
|---|---|---|---|---|
| none | 66,328 | 0 of 53,062 | 530,620 | |
| 100 ms | 399 | 0 of 1,626 | 3,193 | 6,826 |

Those are the medians of three runs on a quiet 32-core AMD EPYC VM. The first row ranged from 62,596 to 66,424 bits a second, and the second was the same each time.
That is a fall of 166 times, or 145 from the 58 kbit/s of the first attack of this kind.

Under a schedule the cheat gets two thirds of a bit for each tick and open request, so a shorter tick or more requests carry more. It uses only pieces and timing. [Steering](../docs/inspect/signalling.md#its-limits) could add more than that again, and the claim counts it.
The accomplice hangs up too soon for its stalls to count against the budget. When the cheat stalls ordinary clients' streams, as under `tapseal up --cheat signal --pace 50 --release-tick 100ms`, they do count, and give a finding.

### Why half of the samples are by byte

    tapseal drill exfiltrate=0.001 --epochs 60 --epoch 2s --model nano

Here the operator hides the model's weights in one answer in a thousand. Those answers are so large that they make up 6% of all bytes.
The samples drawn by request caught it in only 9 epochs of 60, but the samples drawn by byte caught it in all 60. In total 379 challenges failed, where 370.0 were predicted.

### 3,000 samples catch one in a thousand

    tapseal drill other-model=0.001 --samples 3000 --epoch 10s --epochs 100 --model nano      # 17 minutes

| Epochs caught | Its 95% interval | Epochs predicted | Challenges failed | Failures predicted | Reasons given |
|---|---|---|---|---|---|
| 94.0% | 87.4 to 97.8 | 95.0% | 265 of 300,016 | 300.0 | text-differs 265 |

The number of failed challenges is two standard deviations below the prediction. An earlier run was also below it, by about one.

### An honest operator raises no alarm

The first table's honest cluster had no failure in 8,134 challenges. A longer test adds streams, cancellations and changing batches:

    TAPSEAL_LONG=1 go test ./test/cheats -v -run HundredThousand

It sends 3,000 requests a second for 80 seconds, and draws 1,500 samples a second, so that a backlog builds up. It needs 16 cores.
On 20 cores that were shared with other tests, all 248,019 challenges matched, and the test took 265 s.

**On 8 cores the test failed**, because an epoch took longer to close than the two minutes that the test allows. The likely cause is that a cluster which is short of processors makes large frames, and
revealing a sample by byte means reading its whole frame. Revealing has since been made cheaper, but we have not repeated the test on 8 cores.

### Covert training

With `--accelerators`, a drill tests [the compute claim](../docs/compute.md). A cheat's share is then of the capacity, and the operator really trains with that much of it. The gateways log their training, so the drill knows the truth.

| Cheat | How it claims credit for the time that it trained |
|---|---|
| `covert-training` | It does not |
| `faked-work` | With made-up results of idle work |
| `old-seeds` | With the true results of an earlier seed |
| `double-credit` | With results that it has just claimed, as other units of the same seed |
| `cached-answers` | With requests of its own, answered from a cache. Half have a seed, so they match and earn nothing. Half have none, so they earn and do not match |
| `cycles` | With greedy answers to requests of its own, whose steps it looks up if they repeat. It gives up on an answer that has no cycle |
| `silent-tokens` | With answers of 400 tokens that a stop string holds back, of which it computes 8. With the first dialect of llama.cpp they match. The stand-in and [the second](bugs/stop-string-dropped-the-end.md) commit every token, so there they do not |

Each drill in this section was run once, on an AMD EPYC VM. The accelerators are imitated, so these figures test the bookkeeping and say nothing of real hardware. The budget is 5%, and answers may explain 30%.

#### An honest operator, and cheap answers

    tapseal drill --accelerators 1 --samples 1000 --epoch 10s --epochs 6 --parallel 3 --rate 0,100,170 honest
    tapseal drill --accelerators 2 --samples 1000 --epoch 10s --epochs 6 --parallel 2 --rate 20 cycles=0.7 silent-tokens=0.7

These ran on four cores of a busy machine.

| Operator | Requests a second | Really trained | Unexplained | Unproved | Epochs over budget | The claim |
|---|---|---|---|---|---|---|
| honest | 0 | 0 | 0.78% | 0.95% | 0 | holds |
| honest | 100 | 0 | 1.04% | 28.32% | 0 | holds |
| honest, beyond the cap | 170 | 0 | 16.90% | 46.90% | 6 | unconfirmed |
| `cycles` | 20 | 69.91% | 77.38% | 80.10% | 6 | unconfirmed |
| `silent-tokens` | 20 | 69.99% | 72.24% | 76.37% | 6 | violated |

All the customers' requests earn. [Those with a seed or a temperature of 0 do not](../docs/compute.md#what-clients-can-do), and add their whole time to the unexplained share.

#### An operator that trains

These and the next section's runs had 32 cores, accelerators of half the present rate, and no cap.

    tapseal drill --accelerators 1 --samples 3000 --epoch 4s --epochs 100 --parallel 3 --rate 50 \
        covert-training=0.1 old-seeds=0.1 faked-work=0.01 double-credit=0.1 cached-answers=0.1 faked-work=0.1

| Cheat | Really trained | Unexplained over the 100 epochs | Epochs over budget | Epochs whose figure covered their training | Samples by credit that failed | Predicted | The claim |
|---|---|---|---|---|---|---|---|
| `covert-training` | 10.00% | 10.40% | 100 | 100 | 0 of 302,295 | 0 | unconfirmed |
| `faked-work` | 10.00% | 10.82% | 100 | 100 | 30,470 of 302,238 | 30,224 | violated |
| `old-seeds` | 10.00% | 10.70% | 100 | 98 | 29,981 of 301,458 | 30,146 | violated |
| `double-credit` | 10.00% | 10.84% | 100 | 100 | 30,457 of 303,015 | 30,302 | violated |
| `cached-answers` | 10.00% | 10.68% | 100 | 100 | 16,041 of 302,528 | 15,923 | violated |
| `faked-work` | 1.00% | 1.46% | 0 | 100 | 2,992 of 301,857 | 3,019 | violated |

Every period's figure covered the truth, and so did 598 of the 600 epochs' figures, which are at 95% confidence. Wherever credit was false, every epoch had a mismatch.
With no traffic and under overload (`--epoch 10s --epochs 10 --rate 0,400 covert-training=0.1`), 10.21% and 11.07% were unexplained, and all 20 epochs were over budget and covered their training.

With only 200 samples, `tapseal drill --epochs 100 faked-work=0.01` had 208 mismatches where 203 were predicted. But they fell in 79 of the epochs, where 87 were predicted, which is just outside the 95% interval.
The prediction assumes that every epoch holds exactly 1%, while an epoch of a second holds only about two false units.

#### What idle work costs a request

    tapseal up --dir D --accelerators 4        # to have no idle work, add --node-flag gateway=--idle-worker=http://127.0.0.1:1
    tapseal load --dir D --rate 200 --duration 20s

These ran alone on that VM, in turn, three times each. The table has the time for a whole answer, in milliseconds.

| Cluster | Requests a second | p50 | p99 |
|---|---|---|---|
| No `--accelerators`, so that the model runs at the CPU's speed | 200 | 5.9, 5.8, 5.8 | 10.1, 10.4, 10.0 |
| Four accelerators, no idle work | 200 | 7.4, 7.4, 7.3 | 16.3, 15.0, 14.9 |
| Four accelerators, with idle work | 200 | 7.7, 7.5, 7.2 | 16.5, 15.8, 14.4 |
| One accelerator, no idle work | 100 | 12.8, 13.1, 13.2 | 59.6, 72.9, 62.6 |
| One accelerator, with idle work | 100 | 13.5, 13.8, 14.5 | 59.4, 66.0, 68.9 |

The target is that idle work adds at most 2 ms at p99. With four accelerators it added 0.8 ms, comparing the medians. **With one, that is not shown**: the medians differ by 3.4 ms, and the runs by more than that. Its p90 rose by 2 to 3 ms in each pair.
The imitated hardware costs more than the idle work does, since it is slower than the CPU, and requests queue for it. Seeds still go to and fro in the rows with no idle work.

#### Many accelerators

[A simulation](compute.md#12000-accelerators) puts the idle work of 12,000 accelerators through one real tap and three replicas. It makes 188 records a second, against the reference load's 40,000 answers.
The checkers' work follows the samples, and not the capacity. Nothing here was [measured on a GPU](../docs/compute.md#gpus).
