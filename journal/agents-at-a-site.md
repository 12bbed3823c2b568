# Agents at a whole site

## The problem

The first run of paced agents on separate machines had 32 links and gateways, 18 vaults of 3 cores, round trips of 3 ms,
and 12,500 requests a second, 15% of them agents'. On the median link, the p99 to first token was 1,309 ms for agents and
262 for chats, where the bare server took 31 and 16. A fifth of the recipes failed, and shards took 180 MB/s.
[Earlier runs](large-prompts.md) were unpaced and short, so no answer had lived long enough to be renewed.

One machine of 32 cores shows the same, with a fifth of that load on six links, and twelve vaults crowded on six cores:

    experiments/scale/one_host.py ./tapseal [--frozen 0.15]

## The causes

1. **Repair took a third of a vault's time, in bursts.** Each call is a segment. Every vault sent all 17 others a message
   for each one, and read its saved index again for each of them, since its cache was emptied whenever it was full.
2. **Each step of a renewal ended the segment of frames,** and such a link renews all the time, four times a second.
   A segment's first frame has every stream's transcript, or 190 KB. And [copies](long-streams.md) go by segments, so
   there were 17,000 blocks of them a second, for repair to list.
3. **So did each twin.** The next frame was then large, and often late, and got a twin in its turn.
4. **Late recipes made more recipes late.** They were timed by the frames' clock. A late one was stored whole, in 25
   times the bytes, and its packs were forgotten.

## What each change gained

One trial each. Each row includes those above it. Times are the whole p99 to first token in ms, not the part that is added.

| | Agents | Chats | Retaining a frame, mean | Failed recipes/s | Copy blocks/s | Shards, MB/s | Vaults' cores |
|---|---|---|---|---|---|---|---|
| As it was | 473 | 271 | 13.8 | 17.1 | 4,942 | 22.6 | 4.2 |
| Cheap inventories (1) | 113 | 76 | 6.0 | 7.3 | 6,043 | 22.2 | 3.2 |
| A renewal's origin may come in mid-segment (2) | 34 | 23 | 3.2 | 0.5 | 135 | 12.6 | 2.4 |
| An allowance for late recipes (4), and fewer lists of packs | 33 | 23 | 3.1 | 0 | 132 | 12.5 | 2.4 |
| *With `--frozen 0.15`:* as it was | 261 | 177 | 13.3 | 20.6 | 7,701 | 27.6 | 4.2 |
| With those changes | 67 | 42 | 6.0 | 2.5 | 7,897 | 23.8 | 3.0 |
| A hedged segment runs to its usual size (3) | 43 | 29 | 4.2 | 1.9 | 134 | 16.2 | 2.4 |

The host took half a core during the first two rows, which may flatter the third. Old and new then ran in turn, frozen:

| | Agents | Chats | Longest gap, p99 | Shards, MB/s |
|---|---|---|---|---|
| Old | 740 (on a busy host), 149, 139 | 530, 97, 86 | 325, 115, 112 | 19, 29, 29 |
| New | 45, 44, 41 | 31, 31, 29 | 51, 53, 53 | 16.5, 16.6, 16.5 |

With 32 or 64 links, 18 vaults and 750 agents' calls a second, that machine is saturated. The old build's chats took 16
and 12 s at p99, and the new one's 159 and 795 ms. With 64 links the new one left a request unanswered, and the old none.
Two changes are meant to save packets, and showed little there, in one trial each: sending end marks only with other
shards saved 6% of the syncs, and fewer lists of packs 6% of the gateways' time, which is near the noise.

On the separate machines, new, old and new ran in turn. The median link's p99 was 86, 255 and 80 ms for agents (bare 47),
and 59, 96 and 52 for chats (bare 23). Shards fell from 149 to 76 MB/s. **That still adds more than 25 ms.**

## Choices

| Question | Chosen | The others |
|---|---|---|
| How do vaults compare? | A peer lists only the caller's stripes, in about 15 bytes a segment. The caller tests bits in memory, and plans only for what it lacks | Digests of ranges never agree while writes are under way, or after pruning by file. Bitmaps for each placement would have about five segments each. Both stayed on paper |
| When is a late recipe stored whole? | Within 1/256 of the text, or once its vaults have been silent for 250 ms. It still races the whole copy | Only after silence: every agent would wait that long for three paused vaults |
| How does a renewal spare the segment? | A reader starts again at an exchange's latest origin | Larger steps, at each segment's end, would hold a hundred streams at once |

So listing still grows with the stripes, eight times for each shard, but no longer with the vaults. It took 0.01 cores.

## A frame's time in the tap

On those machines a paced commit took 9.1 ms, and an unpaced one 4.8. We suspected that acknowledgements waited behind
the sockets' writers. But the profile had it all: one goroutine spent 4.1 ms on each frame of about a thousand pieces.
It now shares encoding and hashing with up to three others. [When we last decided against that](paced-streams.md),
hashing a frame and the replicas together took 1.5 ms. The gateway's extra 2 ms are mostly its 1.5 ms of encoding.

| In turn, three times | A commit, mean ms | Chats, p99 | Agents, p99 | Taps' cores |
|---|---|---|---|---|
| `--links 3 --rate 2000 --vaults 9`, rounds of 4 ms: before | 3.7, 3.4, 3.4 | 22, 19, 19 | 39, 31, 31 | 4.3, 4.0, 4.0 |
| After | 3.1, 2.9, 3.1 | 19, 17, 18 | 28, 26, 28 | 4.4, 4.0, 4.3 |
| Six links, rounds of 8 ms: before | 4.2, 6.5, 6.8 | 29, 53, 46 | 45, 78, 70 | 5.0, 5.4, 5.3 |
| After | 4.3, 5.9, 3.8 | 30, 38, 25 | 45, 58, 36 | 5.3, 5.2, 4.9 |

During the last two rows the host took from 0.6 to 3 cores, so they prove nothing.

## Wrong guesses

- That recipes were the root. Once the vaults were prompt, few failed, and the allowance matters only if they are not.
- That the second was theirs too. For about 12 s the generator's agents send only new text, and the first run began to
  measure at 15 s. Its chats' p99 was 1,521 and 700 ms in the first two seconds, and then about 250.

## What is left

- Shards take about the whole storage budget on calm vaults, and 1.3 times on frozen ones, without indexes.
- An agent's first token waits for two writes in a row. The stand-in reads a prompt in no time, and a real engine would
  hide the first. So we did not spend syncs on sending it sooner.
- A gateway holds each open prompt, to renew it, and the collector doubles that: 540 MB at 60 calls a second.
- An opening fetches 1.3 MB, as it does among paced chats alone.
- Checking a frame and building its two trees, 0.8 ms on those machines, are still on one thread. Spacing the writes to
  clients is untried.
