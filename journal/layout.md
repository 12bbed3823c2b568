# A layout and words that a stranger can follow

**Replaced by [small-tap](small-tap.md).**

**The problem.** A reading of the whole project found three things in the way.

- **Folders hid the weight.** The replica looked like 2,656 lines and was 8,444, because its storage lived in packages that looked shared.
- **There was one binary.** The sealed tap, which two governments must read and trust, contained every other role, the cheats, and a server that
  could be told to skip the audit with `--bare`.
- **The code had a private language.** About 55 words stood for things that already have names: a *shelf* was a log store, a *ration* a quota.
  Some words had four or five meanings. The documents never said quorum, fsync or backpressure.

## What changed

Each role's storage moved under the role, and everything that exists only to test or measure moved to `lab/`. `node` became three packages: `node` for identity,
`rpc` for connections, and `sleep`. The replica's rules became [a package with no I/O](rules.md), and all the stores got [one file layer](file-layer.md).
[CONTRIBUTING.md](../CONTRIBUTING.md) has the map, and [the journal's index](README.md#words-that-have-changed) a key to the old words.

No signed format changed in these steps: `docs/spec/vectors.json` and the example bundle were left alone, and still verify.

## The tap's binary

The tap used the lane package for 432 lines of writer, and so imported the replicas' whole storage engine. Now the writer is `tap/lanewriter`, and the two sides
share only `merkle`. The simulation still runs both sides together, which is why the writer's rules, `Sender`, are exported.

| Our own code in the binary that a tap runs, without generated code | Lines | Without comments and blank lines |
|---|---|---|
| Before: `tapseal` | 32,876 | 26,804 |
| Before: only the packages that the tap's role imported | 12,796 | 10,290 |
| After the move: `tapseal-tap` | 12,265 | 9,056 |
| With format version 2, tools and the Responses API | 15,460 | 11,566 |
| With the relay, attestations, quotas and the checks on seals | 17,682 | 13,246 |
| With credit, idle work's seeds, the release schedule and the counts of what a tap turns away | 20,100 | 15,000 |

```sh
go list -deps -f '{{if and .Module .Module.Main}}{{range .GoFiles}}{{$.Dir}}/{{.}}{{"\n"}}{{end}}{{end}}' ./core/cmd/tapseal-tap | grep -v '\.pb\.go$' | xargs cat | wc -l
```

The last row is rounded. The tap itself, its writer, its schedule and its relay are 3,200 of those lines. The largest other parts are `audit` (6,400), the HTTP server (4,400, twice what it was), the replicas' client (1,700) and `rpc` (1,500).
A tap uses well under half of `audit` and of that client: it never verifies a bundle or computes a standing. Splitting them would cut the reading further, but `audit` is a public package
that outsiders find easy to use as it is, so we left it whole. A test lists the packages that the binary may hold, so it cannot grow unnoticed.

## Options that we did not take

| Option | Why not |
|---|---|
| Put the stand-in model in `lab/` | It was then the only engine, so `tapseald` could have run neither a gateway nor a replayer. Outside engines can now be audited, but it has not been moved. |
| Keep one binary, and leave the lab out with a build tag | A reader would have to check the tags of every file to know what is in the box. With a program of its own, `go list -deps` says. |
| A stock linter for side effects in `if` headers | Those that we know of ban every initialiser, including `if err := f(); err != nil`. Our rule is ten lines in `test/lint`. It found 246 cases, counting tests and experiments. |

## Wrong guesses

- **We expected the linker to drop the drills' code from `tapseald`**, since nothing there calls it. It did not: the model's `Gradient` and `Edited` were exported methods,
  and the linker keeps those when a program uses reflection. They are now plain functions, and a test reads the binaries' function tables.
- **We expected rewording to be free of surprises.** Reading every line closely enough to explain it found real bugs: a read error that made a store discard intact data, an alert that could never
  fire, and a vault that stayed unready after a gateway died. Each has a regression test.

## A first reading

Afterwards, a model that had never seen the project read the README, the architecture, the runbook and ten source files chosen at random, with only the glossary
to hand. It explained each in writing, and then checked the explanations against the rest of the code.

The purpose and the mechanism of all thirteen came back right. But 66 passages needed a second reading or a guess: 23 in the documents, and 43 in the code.
Only one file, `shard/cursor.go`, had none. These were misunderstood:

| It was read as | In fact | What misled |
|---|---|---|
| An end mark is a block of its own. | It is a shard with no data, and bears the last block's number. | The glossary was wrong. |
| A shard's limit is a size. | It is an exchange number, which says when the segment may be pruned. | "the lowest limit seen" |
| A replay's extents are ranges of bytes. | They are prefixes of the answer, in tokens. | The word was defined only in another package. |
| Openings have one deadline, which moves and yet can be overrun. | They are due at a fixed time. A second time, which moves, decides a miss. | The documents called both "the deadline". |
| A vault never prunes a file that it could not read at start-up. | It does, once it has read the file or its index. | The runbook was wrong. |

Most stumbles had one cause: a file used a word that only a neighbouring file defined, such as *group*, *generation*, *share* or *home*. Such files now define their
words or say where to look, and the glossary has eight more entries. Sentences that held several facts were split, and a few clever lines were written out. No behaviour changed.

Ten files are a small sample, so every file of the deployed code was then read in the same way, about 260 in all, changing only comments.
That mended about 1,000 passages, which is again four for each file. Some 30 comments were not just unclear but untrue, and three small bugs came to light.
Two are fixed: a replica with a bad bundle could block an export, and a very long model name made `receipt verify` panic. The third is left: the 256 MiB of
bundles that a starting replica rehashes are an arbitrary part of them, not the newest. The new wording was not read afresh.
