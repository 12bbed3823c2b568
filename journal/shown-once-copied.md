# Nothing is shown until another node could give it back

## The problem

Only listed kinds of fact had [spares](restored-facts.md), and only some calls waited for them. Independent tests [restored the replicas just after a root, a bundle, a roster or a withdrawal had been shown](bugs/shown-facts-lost-in-a-restore.md), and each was gone or different.

## The options

| Option | |
|---|---|
| Stop for good if a bookmark has a pledge that the disk lacks | Not built. A power cut inside a seal, with two lost disks, would end the accord though nobody had seen that root |
| Put the value in the pledge, and finish that slot after a restore | Not built. A seal's records may be gone, and ballots would need a new kind of lock |
| Wait for every inspector that is in touch, as a confirmation does | Not built for readings. One slow disk would add up to 2.4 s to each |
| **One copy before a reading, and every inspector before the replicas go on** | Chosen. One of four and four of four overlap |

Every kind of fact now has a spare unless `evidence.NeedsSpare` lists it as one that is made again. Saving a seal, or a certificate that needs a spare, rewrites one note. A reading waits until an inspector has synced that note's revision, and the note is then cleared. At first only memory knew of the copy, so a replica that restarted while the inspection was cut off could show nothing, and no tap got a lane. An independent test found that. So a new kind of slot has the rule by default, and a reading with nothing new costs one comparison.

| Fact | After a restore |
|---|---|
| A seal | Stops the replicas, as a reminder does |
| An amendment, a roster's notice, a withdrawal | Is taken back, unless a reminder has already stopped the replicas |
| A bundle's certificate | Is taken back with its bundle, so the hash stays |
| A failed verdict of an unsettled epoch | Is taken back with its draw, reveals and votes |

Inspectors no longer verify a spare. One that had not yet heard of a new key dropped the fact, and still counted as having it. The replicas verify what they take back, and each has its own share of the room.

## What is left out

- **Matches, before their epoch's bundle.** Spares of the whole audit would be every vote, from each replica to each inspector. Reveals would also come back without their openings, which makes an honest site's evidence look lost. The vaults reveal those samples again instead, and a match can then change only if the operator withholds it.
- **A bundle of over 4 MiB,** about 2,500 samples, and whatever is beyond the 8 MiB that each replica may have an inspector keep. Holding up every reading for those would let a large audit stop the site. Such an epoch is archived again, with the same verdicts and another hash.
- **An amendment that gives every office and checker a new key.** They need it in order to start.
- **Inspectors of 0.2.0** pass over the new kinds, so the rule holds once they are upgraded.

## What it costs

A reading just after a decision waits for one more round trip and one sync of an inspector's disk. No request waits for it. Each inspector gets each bundle from each replica, and keeps it for three seals. Neither was timed on real processes.
