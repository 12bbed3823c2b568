# Writing over old files

## The problem

A vault appended its shards to a file, and wrote zeros ahead of them so that most syncs recorded no new length. Every byte was thus written twice, and once in about 36 syncs half a megabyte of zeros held up a frame. All nine vaults fill at the same rate, so they did that in the same round. Later they freed the same space, in steps, because a sync waits for that too.

A tap's copy of its records had no zeros ahead, and used `fsync`, which also writes the file's times.

## One sync

A C program wrote and synced 400 times, 2.5 ms apart, on ext4 without a journal, on a busy virtual machine. Cells are µs of processor time in two runs, and the KB that the kernel charged.

| | 1 KB | 14 KB |
|---|---|---|
| Zeros ahead, in one write of 512 KiB | 148, 127; **150 KB** | 150, 132; **200 KB** |
| Zeros ahead, in writes of 16 KiB | 116, 105; 8 KB | 126, 166; 37 KB |
| An old file that is cached | 106, 112; 17 KB | 128, 108; 30 KB |
| An old file that is not, padded to the block | 138, 114; 5 KB | 149, 106; 21 KB |
| An old file, with `O_DIRECT` and `O_DSYNC` | 122, 115; 5 KB | 104, 97; 18 KB |

Plain appends took 149 and 219 in another run, in which a cached old file took 74 and 123. The charge is for whole pieces of the cache, and so overstates what the device gets.

So a sync costs 100 µs whatever we do. It sleeps three times: for the data, the inode and the flush. `O_DIRECT` would save a tenth of that, and send every opening to the disk, so we left it.

**A wrong guess.** We expected an overwrite to write no metadata at all. With a journal that is so. Without one, ext4 writes the inode whenever its time has changed, which is a third of a sync. The only way around it that we found is to flush by syncing another, clean file. No file system promises that this covers the first, so we did not.

## Making old bytes harmless

An old file's shards are valid, so a scan after a crash would take them for new. They are also users' data, whose time is up. An epoch's files expire together, and the last of them is not written over until the next epoch ends.

| Option | What goes wrong |
|---|---|
| A generation in each write's checksum, as in the replicas' journal | The old shards stay readable for an epoch more |
| Fill the file with zeros when it expires | Every byte is still written twice |
| Punch or zero its range with `fallocate` | The next write to each block records metadata again |
| A small reused log in front of the files | Every byte is written twice |
| A key for each file, in its first block | One bad sector loses 64 MiB, where it loses one shard today |
| **A key for each file, in its name** | Chosen |

A file's bytes are XORed with that key's AES-CTR stream. One rename destroys the key, which settles both questions: what is left is noise to a scan, and to a thief. That is more than `unlink` does. Only a store of 8 MiB or more masks its files, so a quiet vault's files, and all of earlier releases, are as they were. Those are deleted, and never reused.

**Noise is not zeros.** Two rules of the scan had to change.

- A hole in a torn write was told from damage by its zeros. In a reused file, any hole near the last shard counts as torn. The tally and the index still show a shard that is gone, and repair replaces it either way.
- By our estimate, 64 MiB of noise has half a million places that look like a short header, so one crash in 10,000 or more would have made a shard of nothing. After a hole, a shard now counts only if another follows it, or zeros, or the file's end.

**Space.** A store keeps no more spares than it wrote in the last epoch, so an idle one ends with none. They count as free, but nothing else on the disk can use them. So they are freed once the disk is within twice the margin at which a vault is nearly full.

The tap needs none of this. Its records are far smaller than a block, so zeros ahead cost it nothing. The shared piece, `core/overwrite`, therefore only pads and writes zeros.

## What it gains

These are from a quiet VM of 32 EPYC cores, at 20,000 requests a second on eight HTTPS links, in rounds of 8 ms. Epochs took 3 s, so that files had expired before the 9 s that were measured. The builds ran in turn, three times.

| | Vaults: µs a request | All nodes: KB sent to the device for a request | KB charged to the vaults | Retaining: mean ms |
|---|---|---|---|---|
| Before | 76, 63, 68 | 9.9, 9.6, 9.5 | 21.5, 21.4, 19.7 | 4.9, 4.2, 5.2 |
| Reused files, and zeros in small pieces | 65, 66, 67 | **7.1, 6.9, 6.8** | 5.8, 5.6, 5.5 | **3.8, 3.9, 4.0** |

So it saves bytes and time. What it saves of the processor is within the noise. A vault reuses nothing until it has pruned, which takes over an hour under the default `hold`.

The benchmark first reported 1.2 stored for each new byte. It followed files by name, and so counted each once more as a spare. Without that, a trial of 20 s at that rate stored 0.67, of which 0.66 was shards.

## Tests

`TestAFailureAtEveryWriteToReusedFilesLosesNothingAndRevivesNothing` fails each call in turn, and then loses power, keeping random sectors and names. With one key for all files it finds an old segment in a new file, and with no mask it finds old shards in a spare.
