# What could go, and what had to stay

**The problem.** The product had 68,500 lines, and the aim was under 62,000. We read the operator's side, the lanes, the checker, the commands, the engine's adapter, the office and the statistics,
and asked of each mechanism which promise or task fails without it. `deadcode -tags release ./cmd/... ./core/cmd/...` listed what no program reaches.

**We expected to find 3,500 lines, and found about 350.** Nearly everything else has a measurement or a user behind it. So the aim is missed, and the last table says what reaching further would cost.

## What went

| Removed | Lines | The price |
|---|---|---|
| `tapseal completion` | 32, and five modules | No shell completes commands |
| What only Raft's own files used: streamed reads, second names for damaged files, and a way to report a run to a token's keeper | 70 | None |
| Free ports, all parties' keys at once, two-sided intervals, and sending a soak to a tap | 172, moved to `lab/`, their only user | None |
| Up to six health checks to learn a vault's margin, a seventh between vaults, and a second reader of shards | 79 | One more call in the vaults' service. It returns no text, and only the operator's keys may make it |

We also removed `tapseal assurance` and `odds`, 190 lines, since `standing` gives the same bound. That was a mistake, and they are back: scripts were told that existing commands stay.

Taps and gateways still answer their few questions by health check. A call of their own would add lines to the tap.

## What stayed

Sizes are estimates. Figures are from each mechanism's own entry, and were not measured again.

| Kept | Lines | What fails without it |
|---|---|---|
| [The 6+3 code](retention.md) | 2,500 | The vaults hold 1.2 times the text or more, and not 0.62 |
| [Compressed headers](retention.md#a-quiet-cluster), and [two compressors](pieces.md) | 250 | A quiet paced link stores more than its text. With zstd alone a busy gateway spends twice the processor time on each request |
| [Copies of long answers](long-streams.md) | 300 | An opening reads 330 segments of frames, and not 7 |
| [Segments that compress on their own goroutines](speed.md) | 75 | One core limits a link |
| [The caches and pacing of openings](upkeep.md) | 350 | A draw took the p99 from 25 ms to 91 |
| [Writing again from memory, and the order in which blobs get room](full-replicas.md) | 300 | Replicas whose disks fill together may not recover by themselves |
| [The clean stop](clean-stop.md) | 400 | No replica can restart while the others are a bare majority |
| [Setting replays aside](attestation.md), and pinning them | 250 | A few requests that crash an engine stop all verdicts |
| [Rotating the retention key](retention-key.md), and [accepting a loss](lost-majority.md) | 700 | A stolen key stays useful for ever, and a cluster that has lost its disks cannot go on |
| The vault's hook for cheats | 45 | Each cheat would need its own way of handing in openings, and would no longer test the real one |

## What no promise needs

Each of these is a feature that somebody would miss, so removing it is a decision about the product. Together they are about 2,000 lines, which would still not reach the aim.

| Feature | Lines | What its users would do |
|---|---|---|
| [Inspectors' notes](notes.md) | 550 | Use a case system, through the webhook. It removes a signed statement, and is the first that we would drop |
| [Twins](slowest.md), which only rings of more than nine vaults use | 560 | Wait while three neighbouring vaults pause: 1,069 ms in the trial, and not 66 |
| [The client of witnesses](witnesses.md) | 350 | Submit the checkpoints with another program, and lose the console's alarm |
| `tapseal fsck` | 300 | Start the node, which checks itself. The fault tests would still need the checker |
| [The archive](archive.md) | 240 | Run `tapseal export` from a timer, with no alert if that stops |

## The second pass

**The problem.** The fourth design took the product from 79,732 lines to 110,220, against an aim of 85,000. The features had been written side by side, so we expected thousands of lines of parallel helpers.

**We guessed wrong again: the pass saved about 140 lines, and the tap grew by about 60,** because what several roles share now lives in `core/`. What it gained is one copy of each mechanism below.

| | Before | This pass alone | Aim |
|---|---|---|---|
| Product lines, without tests, `lab/` and generated code | 110,220 | about 110,080 | 85,000 |
| Of those, in `core/` | 26,908 | about 26,970 | 20,000 |
| Named durations: constants and variables whose value has a unit of time | 246 | 213 | 150 |

| Search | What it found |
|---|---|
| `deadcode -tags release` | The public API of `receipt`, three small functions, and `internal/openaiclient`, which tests and the lab need. Moving that would save nothing |
| Every field, function, RPC and proto field, by type, for a reader and a writer | No unused RPC or proto field. About ten small functions that only tests or the lab call |
| Repeated runs of four lines, and functions with like runs of tokens | No two functions of eight lines or more share over 57% |
| Reading about a quarter of the product: the commands, the engine's adapter, `rpc`, the replicas' clients, the relay, gateways, retention and vaults | The next table |

| Was | Is |
|---|---|
| Nine waits that grew, each by its own arithmetic | `sleep.Backoff`. Redialling now doubles too, and not by 1.6 |
| 14 selects that wake a goroutine; six channels that are closed and replaced | `sleep.Wake`; `sleep.Signal`. The index of chunks keeps its own, since its readers share a lock |
| Eight loops that call all at once | `parallel.Each` and `Map` |
| Three ways to take what two of a majority say; two loops that ask each replica | `AgreedStatus`; `AskEach` |
| Five tests for loopback; two caches of rings, readers of a bundle, syncs of a folder, and checks of a dossier's end | One of each |
| 37 durations that meant a usual tick, a pause after a failure, or a node's time to answer | `sleep.Tick`, `AfterFailure` and `LongestBackoff`, `rpc.AnswerTimeout`, `config.RereadEvery`, and those of `quorum` |
| `--trust-earlier-profile` | Gone. Such a model is declared again |
| `patience`; `spare` and `mark` with several meanings | Timeouts; ballast, sync points, fingerprints and stamps |

Four waits changed for that: a witness's look from 100 ms to 250, a vault's retry and a checker's search for openings from 200 to 250, and a reader's retry from 100 to 50.

**What lost.** One name for the console's and the register's pause made every use longer and no clearer. Most of the other durations are equal only by chance, and to join them would let a change of one move the other.

**What the rest would cost.** No tidying reaches the aims. These are whole packages, by their sizes. All of them together leave about 93,000 lines.

| To remove | Lines | What is lost |
|---|---|---|
| The console | 5,600 | Inspectors' pages, and users' look-ups of receipts |
| Our own HTTP servers, in the tap | 3,450 | The tap needs three times the cores |
| Erasure coding and repair | 2,250 | Twice the disk |
| Cases, follow-ups and the register | 1,700 | Three features of the fourth design |
| Readers and migrations of earlier data | 1,600 | Saved receipts and folders |
| `tapseal status` | 1,100 | The runbook's first step |
| Witnesses and the archive; shared chunks | 1,300 | Outside copies of the roots; the target for storage |

The tap cannot reach 20,000 while it parses the APIs, which take 4,300 lines. Moving those to another process would shrink what holds the key, and not the box.
