# Quiet links stored more than their text

**Found by** `TestAQuietClusterKeepsWithinTheSameLimits`.

**How it showed.** Paced streams on four gateways took from 0.93 to 1.23 times their text, against a limit of 1.00. That limit stands, since the code is still 6+3 while all vaults are well.

**Cause.** In a run that gave 1.000, shards' data took 0.79, their headers 0.11, indexes 0.05, and small files and rounding 0.05. Each of its 13,847 frames cost about 160 bytes, whatever it held. A fifth of the frames' bytes were saved transcripts, which do not compress. And a growing file had up to half its size in zeros ahead of it.

**Fix.** On the fake clock, where the figure was 0.996:

| Change | Figure |
|---|---|
| Compress the index of tiny shards, and write fewer zeros ahead of small writes | 0.981 |
| Also save transcripts half as often, while a segment is under 1 MiB and 20 s (chosen) | 0.941 |
| Instead, zstd's next level | 0.002 less |
| Instead, zstd's best level | 0.04 less, but each open segment needs a far larger encoder |

Real processes then still gave 1.003. We first blamed vaults that lag, but the shards on disk had the code 5+4, which is for a missing one. A segment kept that code after the vault had come, for up to a quarter of a minute. It now ends then.

Dropping the random nonce would save 0.026, by calculation, but only it protects a segment's name that is used twice.

**Cost.** An opening of a paced answer reads up to twice as much. With short epochs, a file may stay up to 10 s longer. Vaults that lag still get sturdier codes, which take more.

No design keeps a lone slow stream within its text's size. Each token must bear two lost disks before it is sent, which takes more than the token.

**Test.** `TestQuietPacedLinksTakeLessThanTheirText`.
