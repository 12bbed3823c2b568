# Counting at the tap

[An attack by the operator](operator-attacks.md) left four ways in which it could act at a tap with no figure showing it, or a client could spoil a figure.
This page says what was done about each. The options that were not chosen were weighed on paper only.

## Refusals that the tap makes for the operator

A gateway could say that it was full, or go away, and the tap answered 429 or 503 with no record. A record for each refusal would let any flood fill the replicas' disks.
So the tap counts them in memory, and adds them to its signed counters four times a second. The question was what to budget.

| Option | What goes wrong |
|---|---|
| Count them with the operator's other refusals | A gateway that is down for 2 s, while a client sends 40,000 requests a second, is over a budget of 60,000. The client has chosen the size of the finding |
| Budget the time without a gateway, by looking four times a second | The operator can be away between looks |
| **Budget the quarters of a second in which a request was turned away for want of a gateway** | A short outage is rounded up. A flood cannot make it longer |

A gateway that is full is another matter, since clients can fill it. Those refusals are counted, and have no budget. But a tap now reads a gateway's capacity only from its first message,
so the gateway cannot be full just by saying so. It can still offer a small capacity, and keep it filled.

An answer that runs until `max_age` may be long, or may have waited in a queue, and clients can cause both. Only a stream that had begun, and then got nothing for half of `max_age`, is now the operator's.
The standing counts the others apart. The operator can avoid the blame by stalling before the first piece, so this is mostly a count, and hardly a limit.

## Frames

A tap takes 300 frames a second from each gateway, where an honest one sends at most 250. The burst is 3,000 frames, because a tap that has stalled must catch up: with a small burst, it would clear the backlog at only 50 frames a second.
Without the limit, the test's 4,200 frames were committed in 0.18 s, so the attack's 1,100 a second had been far from the most.

Exchange records are sorted by number. Putting them in the order of the frame's shuffled leaves would not do: the nonce is in the record, so a watcher could undo the shuffle.

With a rate to multiply by, we counted the bits of each field again. The old estimate of 640 thousand bits a second was no bound, and [the new one](../docs/inspect/signalling.md#its-limits) is 4.5 million.

## The bytes of a response

Ids now come from a hash of the salt, and the last four bytes of the salt are the time. That leaves the salt 224 random bits, and changes no signed format.
Ids were not the only room for data. The reader of chat completions also accepted any spacing, any member that was null, any comment, and any words in an error.
So it now encodes the answer again and compares the bytes, as the reader of the Responses API already did.

That check can accuse, so it must never refuse a tap's own response. Our first version did, for a stream that was aborted straight after some content. The fuzzer had tried only complete answers, and now tries aborted ones too.

HTTP headers are not checked, because a load balancer that adds one would be accused of a bypass. Nor is the division of a stream's text among events, which the hashes leave out on purpose.

## Overshooting the quota

The tap used to pause after the frame that overflowed its quota, and clients choose how large a frame gets. Reserving each request's longest answer would refuse much honest traffic.
Now the frame itself waits until there is room. One that is larger than the burst waits until the link has been idle for long enough to have earned it, and an honest gateway divides one that no epoch could hold.
One answer that is larger than a link's whole quota can still overshoot.

In a seeded test, the old rule put 1.41 times the quota into one epoch, and the new one never exceeds it. We also repeated the 40 requests at once, unstreamed and on a busy machine, with a ceiling that covered 60,000 bytes.
The fullest epoch had 64,512 bytes before and 49,152 after, so that trial did not repeat the attack's 167,936. It showed something else: while clients kept the link at its quota, its probes were refused, and the coverage became unconfirmed. That is still so.

## What it cost

Nothing that we can measure. Each row has three runs of each version in turn, on a virtual machine with 32 AMD EPYC cores that ran everything, with 8 links and the stand-in unpaced.
The versions are 196 commits apart, of which three are these. The host had other tenants: our processors waited 208, 25 and 336 s for it in the earlier version's runs, and 10, 152 and 10 s in the later one's. That explains the worst latencies better than the code does.

| Command | | `081a75c` | `deb6cbc` |
|---|---|---|---|
| `tapseal bench --taps 8 --rate 20000 -- --https` | First token added at p99, ms | 3,583, 405, 1,209 | 667, 339, 393 |
| | CPU a request, µs | 1,227, 1,142, 1,072 | 1,134, 1,133, 1,126 |
| | of which the taps' | 255, 226, 221 | 228, 228, 225 |
| `tapseal bench --taps 8 --rate 20000` | First token added at p99, ms | 103, 37, 2,877 | 35, 22, 36 |
| | CPU a request, µs | 1,026, 1,142, 1,109 | 1,118, 1,092, 1,110 |
| | of which the taps' | 148, 174, 164 | 179, 177, 177 |
| `tapseal load --rate 40000 --duration 62s`, on `up --taps 8 --epoch 30s --samples 3000 --deadline 120s` | Answered a second | 34,172, 34,507, 34,174 | 35,167, 35,501, 34,819 |
| | First token at p99, s | 20.5, 12.7, 20.4 | 9.1, 18.6, 9.1 |
| | From the first seal to the last of its 3,000 verdicts, s | 43.6, 38.8, 47.8 | 37.8, 53.0, 39.6 |

The taps' CPU in cleartext is above all three of the earlier version's runs. It is 2% above the one of those that was not starved, and the likely reason is that a starved cluster makes fewer and larger frames, which are cheaper.
Only one run of the twelve at 20,000 a second kept within 25 ms.

**On this one machine, the target of 30 s for the verdicts is missed.** [On separate machines it is met](one-way-out.md#under-the-reference-load), with 23 s.
The runs above are in cleartext, and the machine could not carry the reference load even so: it refused 11 to 15% of the requests. Over HTTPS it is already behind at half of that load.
The load ended about 32 s after the seal, or later as it drained, and the second epoch was sealed at about that time. Every verdict was a match. The times come from polling `tapseal epochs` twice a second.
