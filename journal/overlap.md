# Retaining and committing at the same time

**The problem.** A frame waits for the vaults, and then for the replicas. Each wait is a round trip and a sync, so the two together are twice the least that P1 needs.
A tap could commit a frame while the vaults store it, and release it when both are done. That is built, as `overlap` in `experiments/frames`. **It is not adopted, because no rule makes it safe.**

## What it would gain

| Time to the first token, ms | As it is | Overlapped |
|---|---|---|
| [One machine](rounds.md#the-options), 18,000 a second: p50 of three trials | 14.0, 12.6, 12.5 | 10.8, 10.9, 10.7 |
| Their p99 | 42 (with a core stolen), 21, 21 | 18, 19, 18 |
| [Twenty machines](runs-on-many-machines.md#twenty-machines), one trial each: added at p50, in floors | 4.3 | 2.9 |

So it saves 2 ms on one machine, and a third across machines, where it is the only design that met the target of three floors. It saves no processor time, so the highest rate of one machine would hardly move.

## Why no rule is enough

Take two histories, in each of which the replicas have synced a frame's records, and the tap and its gateway then lose power.

1. The vaults had confirmed the frame, and the tap had released it. The operator is a cheat, and now says that its vaults never got it.
2. The power failed a moment sooner, before the vaults had it. Nothing was released, and the operator is honest.

The tap's memory was the only trusted witness of the difference. Everything that the inspection still holds is the same in both. P6 needs the frame in the draw, and a failure to open it must count, or the first
operator dodges by pulling a plug. P7 forbids exactly that for the second. So whatever tells the two apart must be durable outside the operator's hands before the release, and can be written only after the vaults have confirmed.
That is the serial order again, under another name.

| Rule that we tried on paper | Where it fails |
|---|---|
| The next record says how far the vaults have confirmed, and only that much is drawn | A lane's last frames are released, and in no draw |
| Those last frames are drawn, but a failure to open one is excused | The operator chooses when a lane ends, so it can dodge a frame or two for each restart. That is little, but P6 says every byte |
| The tap keeps the frame, and hands it to another gateway if its own dies | It covers either crash alone. One power cut takes both |
| The replicas hear of the confirmation, and acknowledge it without a sync | It saves only the sync, and fails in a power cut that takes the replicas too |
| Vaults acknowledge a frame when they receive it, and again when it is synced | The same, for a power cut at the operator's site |
| The replicas keep the frame itself, encrypted, until it is confirmed | Every prompt and answer would go to four outside parties |
| The operator retains only the request, and replays the answer if it is lost | A replay needs the answer's metadata, and a frame's tree needs where each piece ended. Both are in the frame |

One part of the overlap is safe: the tap could hash a frame while the vaults store it, and append its records afterwards. It would have to undo that hashing when a gateway dies between the two.
That is a new path in the tap, run only after a crash, for a few tenths of a millisecond. We did not build it.
