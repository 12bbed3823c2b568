# The runs of the drills

[docs/drills.md](../docs/drills.md) has the latest results. This entry says which commits they are from, and what earlier runs gave. All ran on a busy 32-core Xeon VM at 2.3 GHz.

**The three drills** were each run once, at `9ef9749`, on four cores. The drill with 3,000 samples caught 94 epochs of 100, with 265 failures where 300 were predicted.
The same drill at `8869897` caught 92 epochs, with 283 failures where 301 were predicted.

**The honest operator's long test** passed at `c4df02b`, on 20 cores that were shared with other tests (load average up to 171). All 248,019 challenges matched, and the test took 265 s.
[An earlier rule](reveal-fact.md#slow-is-not-silent) turned such a backlog into 26,090 missed reveals.

On 8 cores, at `8c5275f`, the test failed: an epoch took more than its two minutes to close. When we repeated the load there, openings fell from 550 a second to 50.
The likely cause is that a cluster short of processors makes large frames, and opening a sample by byte means reading its whole frame. Vaults have since
been spared the third of that work which went on decoding their indexes again, but we have not repeated the test on 8 cores.
