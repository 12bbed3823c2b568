# Rotating the retention key

**The problem.** Gateways and vaults shared one key for ever, so a stolen key file could never be made harmless. And a vault without the right key misses reveals, which counts against the operator.

| Option | For and against |
|---|---|
| Encrypt the stored data again | It rewrites shards, whose never changing is what lets the vaults do without consensus. The data is pruned within two epochs or so anyway. |
| Name the key in each shard | A new format for shards and indexes, to save one attempt at decryption. |
| **Try each key** | Chosen. AES-GCM tells the right key, repair needs none, and nothing on disk changes. During a rotation, a read decrypts a segment's first block once more for each extra key. |

A key is added, then used, then dropped, since every vault needs it before any gateway uses it. The dangerous step is the last. Waiting for some number of epochs would be wrong exactly when it matters, as when the office is away and
nothing is drawn. So `drop` looks at the data. A gateway reads its key once, so each connection's data is under one key, and one block of each connection that is still stored settles it.

**A test that proved too little.** We planted a bug by which vaults tried only their main key, and the test still passed. Three vaults had not been restarted, so the old key was still their main one, and they took over the others' shares.
The test now restarts them all, and that bug costs 54 missed reveals of 160: `TAPSEAL_VARIANTS=1 go test ./test/deploy -run KeyRotates`.
