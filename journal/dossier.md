# A period that a stranger can verify

**The problem.** A month was 720 bundles and an unsigned report. Nothing showed offline that the set was whole. An epoch in which a tap was dead verified as `ALL MATCH`.

Epochs chain, so one that is left out shows. Findings, probe reports, late votes and cases are sets, and nothing in one member says that another exists.

| Option | Judgement |
|---|---|
| The office signs an index | A third government would trust the office, which could leave out a bypass |
| Each seal or timesheet commits to the sets so far | Replicas would have to agree on sets that they now only merge. Old epochs would have no such root |
| **A majority each sign a list of what they hold** | Chosen. It is what a reader already asks for, with a signature. Old epochs work unchanged, and the same code judges both |

The first two were weighed on paper. So was a ZIP, which people could open, but whose headers no signature would cover. The file is a stream in which every byte is signed.

**Old lists beside a new one.** An exporter could keep two honest lists from before a finding, and add a liar's fresh one that leaves it out. So a dossier reaches only as far as a majority of its lists do. [At first it went by the second newest](bugs/dossier-shorter-than-its-period.md).

**A wrong guess.** The first verifier shared each decoded fact among the three lists. The reader tells repeated probe reports by their pointers, so it counted each three times. The test that requires the exported and the verified standing to be equal found that.

**Windows.** The command links the nodes' disk layer, for `fsck` and `genesis`. We did not port that: on Windows it refuses. `verify` gave the same output under Wine as on Linux.
