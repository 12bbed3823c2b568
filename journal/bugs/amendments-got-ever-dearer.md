# Each amendment cost in proportion to all before it

**Found by** an independent test of a deployed site.

**How it showed.** The 140th took twice the processor time of the first, summed over nodes and commands. After a first fix the 380th did on a quiet machine, and the 120th on a busy one.

**Cause.** At first nodes encoded every earlier amendment again, commands searched them all with patterns, and checkers derived their keys again for each. A profile of all the processes then showed what was left. The figures are samples in twelve amendments, of 9,850 early and 12,437 late.

| What grew | From the 4th | From the 156th | Now |
|---|---|---|---|
| A command verified two signatures for each | 128 | 1,135 | It marks in its cache what it has verified |
| A command decoded each | 60 | 600 | It reads the file once, not twice. The rest stays |
| A replica decoded every certificate, for each caller | 23 | 326 | It keeps the certified accord, and adds what is new |
| Each node rewrote `amended.toml` | 104 | 406 | It appends. A reader takes what comes before a torn end, and each process first writes the file whole |

Merging a bundle's amendments also walked the chain once for each of them. It now walks it once.

| How a command could skip old signatures | Judgement |
|---|---|
| Verify only the last amendment under each set of keys, since it names the hash of all before | It proves the terms, with no cache. But a damaged signature would go unseen, be handed on, and then fail every bundle |
| An unsigned cache of the terms | Whoever could write it would decide the terms |
| **A count, and a MAC of the amendments' bytes under a key in the folder** | Chosen. Any other byte is verified as before, and the commands' cache of verdicts is trusted in the same way. Nodes and `verify` do not use it |

**Figures.** Each is one run of a deployed site on three cores of a very busy machine, in milliseconds of processor time for an amendment. The first twenty differ with the machine's load.

| | The first twenty | Later | Of which commands, at first and later |
|---|---|---|---|
| Before | 375 | 788 at 120 | 186, and 332 at 100 |
| Before, busier | 535 | 892 at 200 | 248 and 380 |
| Now | 658 | 733 at 400, and at worst 941, at 160, when all roles rose alike | 251 and 332 |

**What is left.** A command still reads and decodes the whole file, at about 0.07 ms an amendment. No design that keeps the accord in one file avoids that.

**Test.** `TestSavingAnAmendmentEncodesNoEarlierOneAgain`, `TestATornSaveLosesNoEarlierAmendmentAndIsMended` and `TestACommandVerifiesAnAmendmentOnceAndTakesNoOtherOnTrust`.
`TestSavingAnAmendmentCostsTheSameAfterManyOthers` used to count the entries of a whole file, which no fix could lower. It now measures what a node's saver allocates, allows a tenth more where it allowed double, and fails with the old saver.
