# A busy vault is not dead

## The problem

[Vaults that had more than they could store were taken for dead](bugs/busy-vaults-taken-for-dead.md). [The design for overload](one-queue.md) asks for two things: any progress keeps a peer in service, and a busy stage slows admission.

## Method

Nine vaults shared a fifth of a core, on real processes. One link got 150 new prompts of 300 KB a second for 24 s, about three times what they can store, and another got five small chats. Each row is one run on five shared cores, and adds to the row above.

| | 503s on the other link | The flood's answers a second, about | Their first text, median | Shards for each byte of text |
|---|---|---|---|---|
| Progress on either stream counts; a vault that is behind says that it is working; large prompts have a queue | 4 | 30 | 6 to 9 s | 1.0 |
| A vault that was behind gets longer; no large prompt joins once the oldest has waited 500 ms | 0 | 20 | 4 to 9 s | 1.8 |
| **Only vaults that keep up do without a silent one** | 0 | 50 | 1.5 to 3 s | 0.76 |

**The largest gain was one that we had not planned.** Busy vaults answer in steps, so at any moment some have been quiet for 250 ms. Their recipes were then stored again whole, with a sturdier code, which halved the vaults' useful work.

## The rules

- [busy.go](../internal/operator/retention/busy.go): a vault is unavailable after 1 s with no progress, or 5 s if it was behind at its last. A gateway's ticks wait for its other work, and do not count while answers lie unread.
- [backlog.go](../internal/operator/retention/backlog.go): large prompts wait in a `backlog.Queue`. It learns the pace only after a few of the vaults' steps, in which it admitted 8 s of work again and again. So the oldest's wait closes it too, except to modest clients.
- [vaults.go](../internal/operator/gateway/vaults.go): ordinary requests need no queue of their own. The gateway tells its tap of them late, and the tap's queue refuses. With 700 prompts of 30 KB a second, refusals took 10 ms at p99. A gateway's own refusal waits behind its frames, which took 1 to 4 s.

## Wrong guesses

- **Time alone shows that vaults are full.** With syncs of 400 ms and room to spare, that refused 45% of 150 requests a second, where none had been. It also refused a modest link. A link must now have 4 MiB waiting too.
- **Twice a vault's last wait is enough for its next step.** Under four times its capacity each step is four times the last, and 7 of 20 simulated runs gave 503s.

## What it costs

- If too many busy vaults really die, `/health` fails after 5 s, and not 1. A rack that freezes while the other vaults are over 250 ms behind is left after 5 s too.
- A vault syncs up to about 5 MiB at once, and shows no progress meanwhile. So a disk of 1 MB a second is still taken for dead: it gave 503s in 9 of 25 simulated runs. The test has 2.
- A wait of over 500 ms for the vaults can cost large prompts a 429, once [8 MiB of them are waiting](bugs/slow-vaults-refuse-large-prompts.md).
- It adds more lines than it removes. The fixed limits on waiting bytes stay, since they bound memory while the pace is not known.
- Frames share a vault's processor and disk with large prompts. So the other link's first tokens took 0.3 to 1 s in that overload, and the refusals of large prompts as long. That misses the aims of 50 ms, and that other links do not notice.
