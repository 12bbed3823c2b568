# A cluster on a fake clock

Cluster tests started up to 24 processes, and waited for real timers. They were slow, and a busy machine was a real fault to them, so they were also flaky.
[Scheduling them better](test-time.md) removed neither cause. A trial had run the real roles under `testing/synctest`, where time passes only while every goroutine waits,
and a fault scenario took 2.9 s in place of 24. `test/bubble` is that trial made into something that tests can rest on.

## What the product had to change

| Need | Chosen | Not chosen |
|---|---|---|
| Network and wall clock | `Self.Machine`, an interface of three methods | The trial's global variables. They allow one cluster to a process, and no clock of a node's own |
| Files | `nodedisk.Of(self)` | A method of `Self`, which we wrote first. It linked the file layer into the tap, and a test of the tap's imports refused it |
| The kernel's timer in `sleep.Precisely` | It notices that the time has no monotonic reading, which is so only on a fake clock | A global switch; or passing a sleeper through the gateway, the vault's store and the accelerators |
| The short HTTP path, which makes its own system calls | A connection that is no socket goes to net/http | Deleting the path, as the trial did. So only real processes test it |
| A global pool of zstd decoders | A decoder for each opener | A decoder holds a channel, and a channel of one bubble is fatal in the next |

A cluster takes the flags of `tapseal up`, through the same code, so a new flag or cheat works here at once.

## What went wrong

**A wait for a `sync.Mutex` stops the clock.** The trial's network had no latency, so nobody ever slept while holding a lock. Ours has 250 µs, so that a fault can fall between a message and its reply,
and the very first run hung: a checker holds a lock while it fetches an opening. A hung disk does the same to every lock that is held across a sync. We looked for a way to break such a wait from outside, and found none:
a goroutine outside a bubble may not wake one inside. So seventeen locks that are held across a call, a sync or a sleep became `sleep.Mutex`, which waits on a channel. If somebody adds another, `bubble.Test` panics after a minute, with the stacks of those who wait.

**The disk was the cost, and not TLS or the model.** In the first profile of a start, 58% of the time went to copying the zeros with which replicas fill their journals. The disk in memory now stores no page of zeros, and a journal is filled a megabyte at a time.

**The race detector crashed,** with `ThreadSanitizer: CHECK failed`. Go's runtime gives all the timers of a bubble one context in the detector, and fires a timer that is already due on the thread that set it (go.dev/issue/78156).
We infer that two threads used the context at once. Under the detector bubbles now run on one thread, and we have not seen it since.

**A node cannot hear of its own new key,** since nobody answers its old one. So the bubble plays the administrator, and restarts a changed node that has not exited within two seconds.

## What it costs

One core of a shared AMD EPYC; four replicas, nine vaults, one tap. These are single runs, with throwaway tests.

| | At first | Now |
|---|---|---|
| Start, 20 requests, and a clean audit (mean of five) | 1.25 s | 0.92 s |
| A minute with no load, epochs of 10 s, and the wait for the last verdicts | 12.8 s | 8.3 s |
| A minute at 10 requests a second, epochs of 1 s, 20 samples | 22.7 s | 22.3 s |

The gains came from the journal's zeros, and from collecting garbage a third as often. We had hoped to find one poll to blame, but the profile is flat. At rest it is gRPC's own work for Raft, the lanes' surveys and the vaults' inventories,
none of which takes more than 5%. With short epochs, 31% was checking signatures, which the next section deals with.
To make a test cheaper, give it longer epochs, fewer samples or fewer vaults. One bubble on four threads took half as much processor time again as on one, so tests run side by side.

## Doing less work

Ed25519 took 18 to 27% of three profiles, because a node verifies a seal again with each challenge, and a vote again in each bundle. So `core/wire/signature.go` remembers valid signatures, in a table of a fixed size.
We had first refused this, as a global for the tests' sake. But an entry is true under any accord, and a real node repeats itself too. In a bubble the nodes also share the table, so **a real cluster gains less, and we have not measured how much.**
In `test/standing` signatures are now 4% of the profile. `Observer.verifiedSeal` stays: a liar can push entries out of the table, and that cache is there to bound what a liar costs.

These are seconds of processor time, for test binaries run with `-test.short` on one core of a busy AMD EPYC. The same binary varied by a third between runs, so only the first row, a median of five alternating runs, is firm.

| Change | Tests | Before | After |
|---|---|---|---|
| The table | `test/standing -run 'Miscounts\|Slanders'` | 6.2 | 4.3 |
| | `test/standing`, two runs | 48, 36 | 31, 33 |
| | `test/cheats`; `internal/replica` | 16; 10 | 14; 10 |
| | With `-race`: `test/standing`; `internal/replica` | 360; 120 | 235; 95 |
| One bubble at a time under the detector | With `-race -parallel 32`: `internal/replica`; `test/cheats`; `internal/operator/vault` | 129; 140; 125 | 99; 118; 113 |

What did not help, or was not worth its risk:

- **`GOGC` of 50, 100 or 800** in place of 300. No difference stood out from the noise, with the detector or without.
- **Compiling `crypto/...` with `-race=false`.** It saved about a fifth, and reported twelve races, nearly all on a value that a `sync.Map` protects. We suppose that the linker kept an uninstrumented copy of generic code. Exempting only the curve and ML-KEM saved 5%, which is noise.
- **TLS handshakes** are 5 to 15%, and growing the stacks of new goroutines is 6%. The rest is flat, and mostly gRPC. Polling less often would change the timing that the fault tests check, so we did not try it.

## What it cannot show

- A paused node's connections and syncs freeze, but its timers keep firing. It notices the silence as it happens, and not afterwards.
- Work takes no time, and a write to the network never blocks. Overload, slow readers and speed need real processes.
- Syncing one folder's names syncs those of all the node's folders. The stores' own tests are stricter.
- The saved amendments and the office's caches are real files, which a loss of power does not tear.
- The links have no HTTPS, and gateways do not share their imitated accelerators.
- A run cannot be replayed exactly. That would take a state machine for each of over a hundred goroutines.
