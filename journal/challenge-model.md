# How the office learns a challenge's model

**The console's counts by model were [removed](office.md), and came back with [cases](cases.md).**

**The problem.** Told of a mismatch, an inspector first asks which model was swapped. Nothing that the office held said so. A record has hashes and sizes, and the model's name is in the opening, which only checkers read.

| Option | |
|---|---|
| List the declared models, and say that it is one of them | No change of format, and no answer. |
| The tap puts the model in each record | It would give each model's traffic too. But the office would learn the model of every exchange, and not only of the samples. A frame mixes models, so a sample by byte would still have none. Not built. |
| A vote has the profile's digest | 32 bytes in each of an epoch's 9,000 votes, and two names can share a profile. Not built. |
| **A vote has the model's position in the accord** | 2 bytes, which can only point at a declared name. |

Two checkers must name the same model, so one liar cannot move a mismatch to another. The number plays no part in the verdict. Challenges with no agreed model have a row of their own, so the rows always add up to all the verdicts.
A spare bit of the reason's byte says that the number follows, so earlier bundles still verify.

**The price.** The office learns which declared model each sample asked for. The [threat model](../docs/inspect/threat-model.md) says so.

**Time.** A record has no time, and the tap's clock is not trusted for one. So a challenge shows the two seals between which it was recorded.

**Sums by link and by model** are made when a reader verifies a bundle, and are cached with its count of verdicts. The replicas' summaries could have carried them, but would have been one replica's word.
Fetching the bundles again for each page would mean verifying 720 of them for a month's view.

**Searching for a receipt.** A search box that took a receipt would hand the office its salt. The browser replaces a pasted receipt with the part that the tap signed, and without scripts the form refuses to send one.
A challenge's hashes are found only within a named epoch, since an index of a year's would have 26 million challenges.
