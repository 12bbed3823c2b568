# Ten questions on recovery and compute

**The problem.** Each fix had added its exception to a paragraph, and limits on words had cut the nouns and examples. So we rewrote the pages on compute and signalling, and gave those on recovery and the limits an opening: the idea, a table of cases, and an example.

**The test.** A model that had seen only the README and `docs/`, without the specification, answered these. The results are model-labelled, by the model that wrote the pages and the questions. There was one reading, and none of the old pages for comparison.

| | Question | Its answer | |
|---|---|---|---|
| 1 | One replica has lost its disk, and there is a backup. What do you do? | Start it empty | Right |
| 2 | After a power cut one replica does not boot. Do links serve, are epochs sealed, and how does it end? | They serve, and nothing is sealed, until it starts or is replaced | Right |
| 3 | One replica is dead, and another must restart. What do clients see, and is the dead one needed? | A pause, and normally not | Right |
| 4 | Three replicas and all taps lose their last 20 s, and the fourth its disk. What is seen, who is accused, and are notes lost? | `records-lost`, nobody, and no | Right |
| 5 | Three replicas' disks are gone. What now, and what of unfinished epochs? | Both parties sign a successor accord, and those get no verdicts | Right |
| 6 | Of 100 minutes, idle work earns 60 and answers 12, with a cap of 5% and a budget of 30%. What is unproved and unexplained? | 40% and 35%, which is over budget | Right |
| 7 | Can unexplained capacity make a site not compliant? | No: only a failed sample can | Right |
| 8 | Which earn credit: a chat's answer, its prompt, a temperature of 0, an embedding? | Only the first | Right |
| 9 | With shares of 30 for engines and 10 when quiet, and a budget of 20, what do 38% and 45% give under a flood? | Unconfirmed with no finding; over budget with one | Right |
| 10 | Is idle work excused when the operator's logs fill the vaults, and when an absent office does? | Only as open requests are; yes | Right |

**It still named 20 passages that it had to read twice.** The worst was the table of what replicas wait for, whose heading was half a sentence. Next came *budget*, which meant both the accord's term and an epoch's part of it, and *note*, with four meanings on one page.
We rewrote most of them, and the new text has had no fresh reading. The table of uncounted channels and the rest of the limits still need the glossary.
