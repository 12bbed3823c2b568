# Signalling through honest answers

In one attack, a gateway trained a model in the background, and spelled its weights out in the lengths of its answers' pieces: 58 kbit/s over 62 streams, with every sample matching.
No sample can catch that, since the text is true. The aim was to cut it a hundredfold, and to state a bound on what is left. The result is the [release schedule](../docs/inspect/signalling.md#a-release-schedule).

## Counting alone is not enough

The first plan was that the tap releases a fixed number of bytes at each tick, and counts whenever it cannot. Working out the best code against that, on paper, showed that it misses the aim.
The figures are for 62 open requests and a tick of 100 ms, where a hundredth is 580 bit/s.

| Rule | The best code that we found | Bit/s |
|---|---|---|
| Stalls and errors show at the next tick | Be refused at each tick, in one of six ways | about 1,700 |
| Errors are held for 8 ticks | Stall or not, at each tick | 620 |
| Also, a stall lasts 1 tick, then 2, 4 and 8; an answer is first due after 2 | Hang up at the second stall, and ask again | 500 |
| **The same, but the first stall lasts 2** | Send a run of releases, and hang up at the first stall | 430 |

The third was built first, and changed when we wrote the decoder. Longer stalls gain nothing, since the accomplice can hang up. The doubling is there for honest streams: one whose tokens are short builds up a reserve, and stalls a few times instead of at every other tick.

The decoder that won needs no clock at the operator. The gateway sends enough for n releases at once, and then nothing.

On a quiet machine [the drill](runs-of-the-drills.md#signalling-through-true-answers) got 399 bit/s, against 66,000 with no schedule.

**We guessed that steering was negligible**, from an earlier figure of 0.02 bits a token. That is a mean, and the accomplice chooses the seed. We tried every run of the three depth classes over the first five tokens of `nano`, for 5,000 seeds, in a throwaway program.
3,979 seeds gave one text, 871 two, 128 three, 19 four and 3 five. A seed with four would add 2 bits to each first release, or some 600 bit/s, and a deeper search would find more. The cheat does not do that, and the schedule cannot prevent it.
So the hundredfold holds for pieces and timing, and for all channels only with a batch-invariant engine. The claim charges the stand-in 2 bits for every token, which is 97% of an honest operator's total.

## What a receipt may show

A frame's receipt shows the frame's index in the lane, its number of pieces, and, by its root, who else was in it. All three are the operator's choice. These options were weighed, and only the last was built.

| Option | Why not |
|---|---|
| The tap signs the released text, and points at a record that exists | A stolen key could then sign any text against a real record, and leave no evidence |
| Pad the lane to a fixed number of records a tick | Every open answer could end in one tick, so it takes a record for each stream in each tick |
| Name the tick by its number, and let replicas search for it | Every record would need a running count of ticks, with or without a schedule |
| Mask the index with a key in the lane's heads | Heads are in seals, which the operator gets. It could signal the key out in a second |
| **A record for each tick, and its index masked with a key in the lane's claim** | |

The mask was first to be the claim's random nonce. But a tap that crashes can sign two claims of one lane, and a lying replica could unmask a true receipt with the wrong one, and frame the tap. So the mask is derived from the tap's key, and the evidence must have
the claim and the release under one key.

The tick record also makes P1 simple. It comes after the frames, so one wait covers the text, the receipts and the counters.

Grinding is tested with and without a schedule. With the frame's nonce taken out, the test fails. With the tick's nonce taken out it still passes, because a tick's tree holds none of the operator's metadata, so there is nothing to grind.

## A budget that no client can use up

Clients cause most choices, and the usual choice costs bits too, so any budget on the total can be exceeded by sending requests. Having the tap refuse requests when the budget runs out would let one client with a wrong API key close a link.
So the accord has the operator promise a pace for a number of streams, and the budget counts only stalls and cuts that break that promise. The tap has no tokenizer, and counts tokens by their metadata.

The price is that a careful cheat gets no finding. The drill's accomplice hangs up before its stream is behind, and the claim holds, with its bits counted. An optional `limit` on the total makes the claim unconfirmed instead.

## Checking the bound

A test tries everything that an operator can do with an answer of three releases in 26 ticks. It gives each view that a client could have the lowest price at which any of that produces it, and checks Kraft's inequality.
It fails if text that exactly fills a release may go out before the ending is known. We also expected it to fail without an extra charge on unstreamed answers, for arriving in time for the tick that their length calls for. It did not:
the client sees the same as if the answer had come at once. So that charge was removed.

## What a review found

A tap's readiness followed its gateway's heartbeats. Behind a load balancer, the operator could so choose the link of each request, which the receipt shows, and nothing counted that. Readiness now lags by a minute.
The cost is that a link whose gateways are dead refuses its clients for that minute.

A client could also spend an honest operator's budget. It asks again for an answer that it knows, with 255 bytes of that answer in a stop string, and the engine must hold them back. Only plain requests' stalls now count as the operator's own.

And `up --accelerators 1 --release-tick 100ms` promised 2,048 streams on each link, far beyond that hardware. Ten seconds of 350 requests a second, on two links of a busy machine, gave an honest operator 117,852 bits of its "own doing".
The default now follows from the declared capacity, and the same load gave 0.

## Clients of another link

A tap excused only what it could see on its own link. On the fake clock, with one accelerator behind two links, 2,000 long streams on one link slowed the other's from 2.24 s to 2.74 s, and an honest operator was charged 12 bits
(`TestClientsOfAnotherLinkCannotSpendTheOperatorsBudgetForStalls`, whose budget is 5). A heavy schema, slow vaults and tokens with no text look the same to a tap. So does a cheat, and no rule in a tap can tell them apart.

| Option | Why not, or why |
|---|---|
| Excuse more kinds of request, such as `ignore_eos` | The request that is slowed is not the one that does the harm |
| Have replicas excuse an epoch in which any link was crowded | One heavy request crowds no link |
| Have the gateway cut a stream that falls behind, as `overloaded` | One client could then end everybody's answers, where it could only slow them |
| **The gateway marks a frame that is late for the pace, and the tap excuses its open streams** | It covers every cause up to the gateway's socket. A stall is charged only when the next piece comes, so the mark cannot be too late |

Behind llama.cpp, with a pace of 200 and 12 clients that sent long prompts to the other link for 25 s, the operator was charged 474 bits before and none after, in one run each.

Any cheat can set that mark, and the cheat `signal` gets its finding only because it does not. But it could already avoid one, by sending metadata early or crowding its own link. The budget never held a careful cheat: only the `limit` does.

## What it costs

[The figures](signalling.md#latency-and-processor-time-by-tick) are in the guide. The first measurement, with 2,100 streams on a machine that had two to three times more work than cores, showed a flaw. A tap that missed a tick went on from the next,
so every stream stayed behind by all the ticks that it had ever missed: the median answer took 3.6 to 5.4 s longer than its pace, against 0.06 s with no schedule. A tap now makes up for as many as eight missed ticks at once. They were already charged as stalls.
We did not repeat that run on a busy machine, so the figures in the guide do not show how much this helps.

We had expected a schedule to add up to one tick. It adds nearly two to the median first token, since an answer is first due after two, and three to its p99.

## What is left

The claim is about what clients see. The lanes' records still carry kilobits a second to whoever reads them. Closing that would take frames at a fixed rate and of a fixed size. A tap's jitter under load is neither counted nor measured.
The [threat model](../docs/inspect/signalling.md#its-limits) has the whole list.

## The bound was withdrawn

The standing used to say "at most N bits could have been signalled". An attack then sent 59,511 bits in 110 s while it said at most 27,929. A host of the operator's replayed TLS hellos to the port that the firewall leaves open,
at one of 16 moments in every 5 ms, and a client timed the tap's 400s. No answer was involved, so no counter moved. Kraft's inequality was right, and the sentence was still false: we had proved a bound on the channels that we knew, and worded it as one on all.

| Option | Why not, or why |
|---|---|
| Count this channel too | A tap cannot see how its own jitter looks from outside, and the next channel would make the sentence false again |
| Serve clients from cores that the operator cannot load | Caches, memory and the network card are still shared. It narrows the channel, and proves nothing |
| Keep the figure, with more small print | It had small print. Readers remember the figure |
| **Say only that the counted choices kept to their budget, and name what is left** | It is true under any channel that anybody finds later |

The total `bits` went, and with it the term for the timing of openings, which was arithmetic on the number of samples and never depended on what the operator did. The counts stay, because the budget and the `limit` are set from them.

## Latency and processor time, by tick

With a schedule, an answer's first text comes between one and two ticks after its request, plus the `lead`, and two ticks later if the engine had too little by then.
The tap writes to each stream once a tick, and not once a token.

    lab/bench/schedule.sh ./tapseal 0 20ms 100ms 250ms

| Tick | First token, p50 and p99 | Whole answer beyond its pace, p50 and p99 | Longest gap, p99 | The tap, in cores | All nodes, in cores |
|---|---|---|---|---|---|
| none | 11 and 27 ms | 11 and 27 ms | 48 ms | 2.65 (2.54 to 2.87) | 8.6 (8.0 to 8.7) |
| 20 ms | 53 and 107 ms | 112 and 242 ms | 181 ms | 2.86 (2.79 to 2.88) | 8.6 (8.2 to 8.8) |
| 100 ms | 184 and 339 ms | 198 and 468 ms | 309 ms | 1.21 (1.16 to 1.32) | 6.8 (6.2 to 7.3) |
| 250 ms | 409 and 788 ms | 334 and 785 ms | 757 ms | 1.00 (0.97 to 1.11) | 6.8 (6.1 to 7.4) |

Those are the medians and ranges of three runs on a quiet 32-core AMD EPYC VM, with one link in cleartext, 1,000 requests a second, and 50 tokens a second for each stream.
A tick of 100 ms adds about 170 ms to the median first token, and saves the tap 54% of its processor time. One of 20 ms is as frequent as the tokens, and saves nothing.

## The arithmetic of each channel

Without a release schedule, an operator can signal to an accomplice with answers that all replay. One such channel, the lengths of pieces, has been built and carried 58 kbit/s on a small cluster.
The figures below are estimates from arithmetic. They are for the reference load (40,000 answers and 8.4 million tokens a second) **with every client an accomplice**: scale them by the accomplices' share of traffic.

| Channel | Bits each | Bits a second | What would narrow it |
|---|---|---|---|
| The timing of tokens, if the gateway sends a frame every 2 ms and may delay a token by 25 ms | 3.6 for each paced token | 30 million, less a real network's jitter | A release schedule |
| Where one piece ends and the next begins | Up to 1 for each token | 8 million | The same |
| Steering the text by batch sizes | About 0.02 for each token, one step at a time; at most 1.6 with unlimited search | 170 thousand, up to 13 million | Batch-invariant kernels |
| Aborting answers at a chosen length | 7.7 for each answer if all are aborted; 0.16 if one in a hundred is | 310 thousand, or 6 thousand | A budget on aborted answers, whose records show them |
| Refusing requests | 1 for each request if half are refused; 0.08 if one in a hundred is | 40 thousand, or 3 thousand | The budget on unanswered input reports it |

The operator can no longer grind a receipt's hashes, which means searching for input that gives a wanted hash, nor choose a piece's position in its frame. The tap draws a nonce once
a frame has come, mixes it into every digest, and shuffles the leaves by it (`TestGrindingBitsIntoReceiptsFails`). Without a schedule, a receipt still shows its frame's place in the lane and its number of pieces, which the operator chooses.

**The stand-in's metadata still has a choice in it.** A batch's size puts each token in one of three depth classes, which round sums differently. The operator decides how it batches, so it may pick any class for any token,
and the answer will match as long as it really computes the token that way. That is log2(3) = 1.58 bits for each token, which the profile rounds up to `steering_bits = 2`. A checker that colludes reads all of them in an opening:
up to 42 bytes in an answer of 211 tokens, and 6.5 KB in the longest, but only if the answer is drawn. A client sees only those that change a token, as in the table. No other bit of the metadata can be changed
(`TestMetadataHasNoFreeBitsButTheClass`). A batch-invariant engine has no such choice.

In the table, only the 0.02 is measured: batch sizes offered a choice of token at 1.6% of `nano`'s steps and 1.8% of `small`'s (`TestBatchSizesSeldomOfferAChoiceOfToken`, which is seeded).

For scale, a terabyte of weights takes 12 days at 8 million bits a second, and three days at 30 million. So Tapseal makes
the *content* of answers a poor way to steal a model. It does not stop a patient operator whose accomplices are a large part of its traffic.

### Through the audit's own traffic

Here the accomplice watches the wires from the taps to the replicas, and holds a checker's keys. [No byte on those wires](../docs/internals/architecture.md#the-relay) is the operator's, but it still makes some choices. These are upper bounds from arithmetic, for 3,000 samples an hour and 64 taps.

| Channel | Bits each | Bits a second |
|---|---|---|
| When an opening is handed in, to the tap's tick of 250 ms | 16 for each sample, if it waits until service stops; 5 if it keeps to a deadline of 10 s | 13 |
| Which taps get it. Each posts it once, and they all refuse it about three ticks later | 2 for each tap, or 128 for each sample | 107 |
| Whether a vault is asking each tap about the oldest draw. Only a replica can read this, since a standby's size is fixed | 1 for each tap and second, while a draw is unsettled | 64 |
| Which of an exchange's samples share a blob | at most 12 for each sample | 10 |
| Frame records: when a gateway sends each frame, to the microsecond (13 bits), how many pieces it has (17), their padded size (18), and when it reconnects | at most 50 for each frame, at 300 frames a second from each of a link's two gateways | 1.9 million |
| Exchange records: the frames of an answer's first and last pieces (21 bits each, within a `max_age` of an hour), its padded size (15), how it ended, and whether the request was turned away | at most 64 for each request, at 40,000 a second | 2.6 million |

The last two rows need no accomplice among the clients. A tap takes no more than 300 frames a second from each gateway, and 3,000 more at once in each lane (`TestAGatewayCannotSendFramesFasterThanTheStatedRate`). An honest gateway sends at most 250.
The tap writes a frame's exchange records in the order in which it admitted them (`TestTheOrderOfAFramesExchangeRecordsIsTheTaps`). The operator could not use all these bits at once, since an answer that matches has only one size.
The channel is real, though: before the limit, a patched gateway spelled 2 kbit/s on one link in its frames' numbers of pieces, at 1,100 frames a second, with a compliant standing.

An opening also shows a checker the sizes of the pieces in the sampled frame, the order in which the gateway sent them, and the content of the sampled exchange. That content can be anything, at the price of a mismatch.
One more channel is not measured: the gateways' connections and refusals show in the tap's log and metrics, in the tap's own words.

In the other direction, into the cluster, Tapseal limits very little: prompts carry about 1.5 billion bits a second, and each request may also carry an
`Authorization` header of up to about 16 KiB that is never retained.

## Why the lanes' channel stays

We looked again for a way to close it. Only the second was built, and it narrows the channel.

| Option | What is left, or goes wrong |
|---|---|
| Send records only on ticks | It removes 13 of a frame's 50 bits. How many frames a tick has remains |
| A sixth of the frames | At 37 bits each, 50 a second still carry about what the trial did |
| Frames of one size, at one rate | Each must be as large as the link's peak. Samples by byte would fall in the padding, which is the dilution that the volume is there to stop |
| All three | Each answer needs a record, and the operator chooses in which tick it ends. Holding every record for `max_age` would hide that, but puts each verdict off by an hour, and a tap's crash would leave an hour of answers unended |
| Count the frames' bits against a limit | An honest gateway's frames are as irregular as a cheat's, so any limit that passes one passes the other |

Even with no records at all, the seals must count refusals and cut answers, which the operator chooses. So a reader of the evidence can always be signalled to. The channel reaches only the replicas' keepers and whoever watches their wires.

## Fewer frames under a schedule

A tap now charges a frame of under 16 KiB up to five times against its rate, and a gateway's rounds are that much longer. Larger frames cost what they did, since a busy gateway fills several in a round.

A scripted cheat sent 3,000 frames of one byte under ticks of 20 ms. They took 37 ms before, and take 20 s now. The lasting rate falls from 300 a second to 100 there, and to 60 with ticks of 100 ms. We measured frames, not decoded bits. A cheat with 5 MB a second of true answers keeps the old rate, so the fleet's bound stands.

An honest gateway had 20 streams a second at 50 tokens a second, on the fake clock, in two runs of 10 s. It spent no own bits, and the claim held.

| Tick | Stalls before | With longer rounds | Of about |
|---|---|---|---|
| 20 ms | 141, 139 | 139, 139, at 12 ms | 32,000 releases |
| 100 ms | 24, 29 | 46, 46, at 24 ms | 7,200 |

We then chose 20 ms as the longest round, for more slack.

**It did harm the padding,** as we had feared. With three tokens in a frame, answers of 66 and 124 tokens were recorded as 1,024 and 2,048 bytes, though both counted as 128 tokens.
Our first remedy gave each token 32 bytes of its frame. But the last frame then had another size than the rest, and so showed where the padding begins. Now frames keep their sizes, and the repeats go on until there are 32 bytes for each token.
