# One file layer, and proof before anything is discarded

**Decision.** Every store reaches its files through `internal/disk`. One function, `disk.Classify`, says what a failed read means.
An operation that gives data up because it is damaged takes a `disk.Loss`, and only a read that the disk answered can produce one.

## The problem

The five stores (the lanes' log store, their tiles, the blobs, the Raft store and the vault's shards) had three file layers between them,
and each decided for itself what a read error meant. The same bug, a failed read taken for lost data, had been fixed six times:

| Store | What was taken for a loss | What followed | Found by |
|---|---|---|---|
| Vault | a file with the wrong owner | every vault would be erased after a restore | [retention](retention.md) |
| Blobs, log store | no descriptors, memory or permission | packs were deleted, and the lanes started empty | [reading](reading.md) |
| Vault | an I/O error, and later a file that was missing for a moment | the file was indexed as empty, and pruned | reading |
| Blobs | an I/O error during a scrub | the pack was deleted | reading |
| Tiles | an I/O error, or no descriptors | the lane was dropped | reading |
| Raft store, log store | an I/O error at a start | all three replicas wrote over their genesis | [the soak](promise-check.md) |

Replication does not help, because the cause is often shared: one restore, one limit on descriptors, one storage network.

Most of those fixes added an error to a list of errors that are *not* damage. Everything else still was, so the seventh bug was already
in the code. With reads failing with `ESTALE`, as they do on a network file system, one start deleted the blob store's only pack,
and took a lane of 600 records to 0. Neither start returned an error.

## The policy

The list is now the other way round. An error is harmless unless it is known to prove something.

| Outcome | Meaning | Fetch another copy? | Delete, truncate or start empty? |
|---|---|---|---|
| Absent | The file system says that there is no such file | yes | yes |
| Corrupt | The bytes were read, and are too few or fail their check | yes | yes |
| Unreadable | `EIO`: a bad sector, or an outage that will pass | yes | no |
| Unknown | Anything else | no | no |

If several errors are joined, the one that proves least decides. A file in another version's format is Unknown. The vault is stricter than
the table: it keeps retrying a missing file, and deletes shards only when they have expired.

## Options

| Option | Why not, or why |
|---|---|
| Add `ESTALE` and others to the list | This is what had failed six times |
| One classifier, used by convention | It fixes the default, but `if err != nil { remove }` still compiles |
| A classifier, a proof type and a lint rule | Chosen |
| Also take `Remove` out of the interface | Expired data must still be deleted, so an unchecked way would exist under another name. The lint rule lists its users instead |

A `Loss` has no exported fields. It comes from `Load`, `LoadRange` and `Decode` when the file is absent or too short, and from
`Content.Corrupt`, where the `Content` exists only if the read succeeded. `Decode` watches the stream that it hands to a decoder, and returns a failed read whatever the
decoder made of it. `disk.Discard`, `SetAside`, `KeepDamaged` and `logstore.Store.Forget` take a `Loss`, and panic on the zero value.

`TestStoresUseOnlyTheFileLayer` refuses a store that imports `os` or `syscall`, or that tests for `fs.ErrNotExist` itself. It also refuses a call to `Remove`, `Rename` or
`Truncate` outside ten named functions, each listed with the reason why it loses nothing.

## Tests

`disktest.EveryReadFailure` runs a store's scenario (start, scrub, get) once for each read that it makes and each of seven errors, failing that read alone and
together with all later ones. Intact data must be there afterwards, and only `EIO` may cause a request for another copy.
`disktest.EveryWriteFailure` fails each change, both lost and stored despite the error, and then loses power and restarts.

| Store | Runs with a failed read | Runs with a failed write |
|---|---|---|
| Log store | 266 | its existing `TestAFailureAtEveryWrite` |
| Tiles | 126 | 64 |
| Blobs | 434 | 96 |
| Raft store | 112 | 192 |
| Vault | 322 | 224 |

`TAPSEAL_LONG=1 go test ./internal/disk` plants the old bug under each store, once for `EIO` and once for `ESTALE`. All ten are caught.

Moving the code showed three more places that drew a conclusion from a failed read:

- A peer's copy of a tile is checked against the next tile. If that one could not be read, the copy was taken unchecked. It is now refused, unless the next tile is proven lost.
- The Raft store's scrub reported damage, and replaced the copy kept for diagnosis, when it had merely run out of descriptors.
- A vault that could not list its data folder took it to belong to no other accord, and marked it as its own.

A later reading found one more, which the types could not have stopped because nothing was discarded. When a vault could not read a shard, it left the shard out of its
answer to a peer, with no error. The peer's repair took the answer for complete, and could have concluded that a confirmed block was a torn write, or was lost. The answer now ends
with an error (`TestAReadThatFailsDoesNotPassForAllThatTheStoreHas`).

## Cost

A commit makes the same system calls as before. For 1,000 commits, `strace -c` counts 1,000 `fdatasync`, 16 `fsync` and 57 `openat` in the vault, and 1,003, 2 and 2,079
in the log store, both before and after. The vault's indexes and the Raft store's file are now written with `pwrite` instead of `write`.

These are the medians and ranges of seven alternating runs on a 32-core machine shared with other jobs. The differences are within the noise.

| `go test -run XXX -bench 'Put\|Append' -benchtime 1000x` | Before | After |
|---|---|---|
| `./internal/operator/vault/store`, one 4 KiB shard | 376 µs (302 to 410) | 378 µs (319 to 436) |
| `./internal/replica/lanes/logstore`, 16 records | 220 µs (171 to 236) | 205 µs (166 to 238) |

## What this does not rule out

- A store can still overwrite a file with `Write` or `Replace`, or forget something in memory, without a `Loss`. The vault's pruning, for example, depends on a rule
  that only a complete scan can say what a file holds. The tests above guard those paths, and the types do not.
- A disk that returns wrong bytes with no error, and the right ones later, looks corrupt. Likewise, a replica believes a file system that says for a moment that a file is absent.
