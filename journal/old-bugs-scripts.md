# Do the old bugs' scripts still hold?

Independent checks of 8404ab6a left 121 scripts, one for each bug. They are kept outside this repository, and run the
real programs as separate processes. Each says that its promise holds, that its bug shows, or that its set-up failed.

**At 40ae79d3, each of the 121 held in its default variant, and so did one from a later stress test.**
Of those 122, 27 held only on a later run. **One other variant does not hold:** see [old copies](#what-does-not-hold).
No control and no further variant was run. Several scripts depend on timing, so one run proves little.

## Scripts that had to change

Where the product's changes broke a script's set-up, a copy of the script was run.

| Script | What changed, and why | At 40ae79d3 |
|---|---|---|
| `answers/js-check-passes-altered-request` | Clients [require the accord's identity](bugs/clients-unsafe-defaults.md). The rigs of `answers` and `clients` read it from the console, and the script passes it on. No check changed | Holds |
| `answers/python-save-is-skipped` | The same | Holds |
| `clients/go-verifier-passes-cut-stream` | The same, and in the Go program that it builds | Holds |
| `clients/python-rejects-memos` | The same | Holds |
| `clients/refused-redirect-resends-prompt` | The same | Holds. Only its Go client ran |
| `clients/verifiers-reject-odd-requests` | The same | Holds |
| `replicas/one-cut-link-stops-service` | It cut the tap's first replica off from Raft's leader, and [there is no leader](ballots.md). The copy cuts that replica off from each of the other three in turn. Each cut has the same load, minute and limit on refusals | Holds: 0 of 1,675 refused |
| `known/replicas-on-old-copies` | Every variant checks what it did. The copy adds one, `REPORTED=1`, described below | Holds, but not with `DISK=recent` |
| `stress/damaged-seal` | The seal [moved to `reminder.state`](bugs/damaged-seal-never-replaced.md). The copy changes the same bit of each epoch there. It still wants a new file, and also that `fsck` and the log report the damage | Holds |
| The rig of `tools` | It took a killed node for gone while some threads still held its port, so the restart failed. It now waits for every thread, as the other rigs do. No check changed | `successor-vaults-copy-old-shards` holds with it. The rest held without |

The first copy of `one-cut-link-stops-service` cut only replica-0, which seals first. That was weaker than the original,
since another replica may have taken over.

## What does not hold

With `DISK=recent OFFICE=up`, all four replicas come back on copies from within the open epoch. The script wants them to
stop. [They go on by design](bugs/taps-word-ends-the-accord.md), since a tap's key could otherwise end the accord.
So 20 of 100 confirmed answers read `missing`, and the script says that its bug shows. No root changed, and nobody was accused.

`REPORTED=1` asks for less, and holds. Only answers from after the copies may be missing, each link must have a
`records-lost` finding, the standing must be unconfirmed, and a complaint must accuse nobody.

## Scripts that needed another run

Each script is meant to have four quiet cores. They ran eight at a time on eight cores of a busy machine, and for a few
minutes sixteen. A sync took 110 to 390 ms there, so all but 20 or so of the runs that held kept their folders in memory.
Failures were run again, most with fewer beside them. No limit, load or timing was changed.

`known/audit-falls-behind` **showed its bug once**, at eight at a time: with 300 ms added to each of the replicas' syncs, the taps
stopped. It then held twice, once on four cores of its own. Even there, reveals fell three epochs behind, and 117 of
4,406 requests were refused. Its margin is thin, and was not compared with f980cadb's.

The other 26 failed in their set-up. One was the race in the rig of `tools`. These timed out, or did not carry their load:

| Folder | Scripts |
|---|---|
| `answers` | `checkers-charged-for-stalled-ledger`, `checkers-told-to-stop-too-soon`, `epoch-counted-too-long-for-compute`, `lagging-replicas-blame-checkers-or-office`, `late-dissent-never-reaches-console`, `standing-ignores-stretched-deadline` |
| `clients` | `client-causes-reveal-missed` |
| `clocks` | All eight |
| `history` | `deadline-runs-while-vaults-restart`, `long-outage-gives-missed-reveals` |
| `losses` | `short-stall-causes-reveal-missed`, `tiny-requests-cause-reveal-missed`, `two-disks-lost-while-status-says-three`, `write-confirmed-by-moved-vaults` |
| `office` | `green-with-no-accelerators`, `witness-conflict-after-restart` |
| `vaults` | `damaged-vault-says-ready`, `matched-samples-kept-for-ever` |

## The scripts of c5d421db's bugs

Four hold only as copies with another set-up and the same checks. An independent reading saw each copy fail on c5d421db.

| Script | The copy |
|---|---|
| `typed-name-looks-verified` | Gives the proxy its own token |
| `webhook-misses-over-budget` | Declares `serving_percent=100` |
| `missed-edition-gives-a-green-report` | Makes the new key with `--replacing` |
| `replaced-key-still-signs-dossiers` | The same, and stops the register, so it tries no export while that runs |
