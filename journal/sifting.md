# Text that shares a file with later text

## The problem

A vault pruned only whole files, and relied on each having the text of one or two epochs. [Two tests broke that](bugs/text-outlives-its-term.md): renewed chats lay beside chunks, and rebuilt shards beside new ones.

## Options

Only the last was built. The others were judged from the code.

| Option | What goes wrong |
|---|---|
| A third series of files, for prompts that are stored whole | A batch with both kinds takes two syncs, and peers need a third cursor. It does nothing for repair |
| A file for each epoch of expiry, for repair | A vault knows the cuts of only two epochs, so it cannot date a segment. Each open file needs a cursor |
| Write zeros over expired shards | It writes to sectors that hold confirmed text, and every check for damage must learn the difference |
| Append the live shards again, and delete the file | They mix with new text again, and wait in the gateways' queue |
| **Copy the file without them, and rename the copy over it** | Chosen |

The copy is an ordinary file with the same name, so it needs no level, and the earlier release reads it. It covers any cause, such as a restored backup, or a lane that holds up its text.

## Keeping confirmed text safe

- Expiry is judged as for pruning. End marks stay, since other files expire by them.
- A file is copied only if a scan finds every shard that its index has. Storage may return zeros for a while, and a copy would make that final.
- The floor is checked again just before the rename. If it falls later, repair starts over, as after pruning.
- A read that overlaps the rename is repeated. A peer whose cursor is inside the file gets all of it again.
- The old content is not truncated in steps, as we first had it. A backup that was reading it would have lost live text, on all vaults at once.

**Two wrong guesses,** both found by the tests. A rename that fails may have taken effect, and the old index then hid live shards. And a file with no end marks never seemed partly expired, so spans now keep their least limit.

## What it costs

An ordinary file is pruned whole before its epoch of grace ends, and is not copied. A file of chunks that also has a renewed chat is read and written once more. A refilled vault copies the mixed files every second epoch, until the hold is over.

The copy runs beside the gateways' writes, and syncs every 256 KiB. We have not measured what that does to the slowest requests on a full-sized vault.

## Keys in the files

[Reused files](reused-files.md) had their keys in their names, because one bad sector at a file's start would lose all of it. From level 2 the key is in each of the file's first two blocks, with a checksum, and the scrub mends one from the other. Damage to both loses one vault's file, which repair replaces.

When a file becomes a spare, the next key is written over the old, and synced. So the request that begins the next file waits for no more than it did. Each write also begins with [a mark](bugs/fsck-takes-damage-for-a-torn-write.md), which adds 8 bytes, and no call or copy.

`BenchmarkPut` took 35, 33 and 40 µs without heads, and 27, 43 and 37 with them, in turn, with 12 allocations either way. That was in memory, on a very busy machine, so it shows only that nothing large was added.
