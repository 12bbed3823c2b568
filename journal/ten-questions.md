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

## A second test, with ten new questions

After the README, the limits, the policy and the page on replicas had been rewritten, a model that had seen only the README and `docs/` answered these. The documents' author wrote the questions, and the answers with them. The marks are model-labelled: another model compared the reader's answers with those.

| | Question | The answer | The reader's |
|---|---|---|---|
| 1 | After a power cut, one checker stays off. Do links serve, are epochs sealed, and for how long? What if it were a vault? | They serve, and nothing is sealed, for 24 h 20 min; for 5 h 20 min | Right |
| 2 | Three replicas are restored from backups, and the fourth is intact but off. Which starts first? What if all four were restored, and the checkers were not? | The fourth. They stop for good, and both parties sign a successor accord | Right |
| 3 | With one replica missing, a tap's lane gets a number like 2790000000000. Is that wrong, and when would it have kept its lane? | No, it comes from the clock. If the tap, every office and every checker had kept running | Right |
| 4 | A replica's virtual machine is reverted with its memory, and runs on. What must you do? | Restart its process, since it checks its disk only at a start | Right |
| 5 | One replica shows a write error: restart it? Another is full, with epoch 20 published and drawn, and 14 settled: whose fault, and may you delete files? | No. The vaults', and no | Right |
| 6 | A pace is promised to 1,000 streams. Ten stall for a tick, with 400 open and with 1,500. What are the operator's own bits? Can that claim be violated? | 60, and none. Never | Right |
| 7 | The channels claim holds. Does that bound the signal? Which is the widest uncounted channel, and who reads it? | No. The times and sizes of the lanes' records, which a replica reads | Right |
| 8 | Probes get no receipt: one checker's over HTTPS under a confirmed key, two checkers' over HTTP, or two under that key. What follows? | Unconfirmed, unconfirmed, and concealment | Right |
| 9 | A sample crashes two checkers' engines every time. How does it end? | As `not-replayable`: no violation, but bad in the bound | Right |
| 10 | With a budget of 50% and 10% when quiet, 30% is unexplained in epochs with no request. What follows? | Over budget, with a finding. The standing is unconfirmed, and never not compliant | Right |

A second reader was meant to answer them too. Through a slip it got no questions, so it only listed the passages that it found hard. Ten right answers are thus one reading, of questions that the author chose.

**Right answers hid real faults.** Most of the two readers' passages were a fact that stood on two pages, each with a different half of its exceptions. We checked each against the code:

| They found | What changed |
|---|---|
| A missed reveal "convicts", but `not-replayable` does not. No page said what follows the day of waiting | One table of how a sample ends, in the concepts |
| The standing had three values on one page, four on another, and six banners. A *grade* belonged to an epoch in one place, and to a period in another | One table from claims to standing, grade and banner. In the code only a period has a grade, so the page on compute was wrong |
| Two pages differed on which periods have a sure bound | Both give three cases. The console's guide had stated the third too widely: it does not apply to a date that one chooses |
| Checkers learn "the text", but get a hash. Concealment lacked its condition on the TLS key | Both say the whole rule |
| The main limits named only signals to clients, though the widest goes to a replica | They name all three who can read one. *Steering*, `limit` and the price of a stall are explained |
| The table of the replicas' waits had blank cells and nested exceptions | Two tables: the waits if every node has restarted, and what each node that kept running spares |
| Nobody could picture how wrong clocks lose a dated lane | An example with days of the week |
| On compute, terms came before their definitions, *budget* still had two meanings, and the sample terms contradicted the example | Definitions first, *allowance* for an epoch's part, and one set of numbers throughout |
| The runbook called any restart safe, and forbade two | It names the two, and why |
| The demo's output, `genesis`, `facts.synced`, and the sums behind two waits were unexplained | Each is explained where it first appears |

The text that came of this has had no fresh reading.
