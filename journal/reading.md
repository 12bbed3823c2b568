# What did reading the code through find?

The replicas, the ledger, the checkers and the office had passed their simulations, the fault tests and the soaks. Nobody had read
them from end to end. One reading of those 15,600 lines found these. Each now has a test.

| What could happen | Why no test had seen it | Now |
|---|---|---|
| **A read that failed for want of descriptors, memory or permission was taken for damage.** The pack was deleted; or the shelf started empty, and swept away its tiles. One cause can strike every replica at once. | The test disk loses, tears and rots data. It never merely declined to read it. | Such a read is an error, and the start is tried again. |
| **A sweep could delete a tile that was being filled**, if all the earlier records in its file had expired. Replicas prune together, and get the same batch. | The simulation runs a sweep as one step. It also takes a window shorter than an idle lane needs to fill a tile, about a minute. | A file goes only when the pruning mark, which only rises, has passed its end. |
| **An honest tap could be accused of a bypass.** A probe that gave no `max_tokens` was checked with the usual default, where a policy with a lower limit gives the tap another. | Made-up probes always give one. A checker's own file of requests need not. | The checker reads it as the tap does. |
| **A closed lane could be kept for ever.** Replicas pruned by reading a seal between its expiry and its removal. An epoch archived after its window left them one tick to do so, and with hourly epochs every one is. | Test epochs are short beside their window. | Pruning reads the next seal and the permanent notes of closed lanes. |
| A tap's key could fill the ledger, with one finding for each lane number that it made up, and a replica's memory likewise. | One made-up lane was tested. | One such finding for a tap at a time, and nothing is remembered of unknown lanes. |
| A page of findings that hold large seals could outgrow a message, and blind the console for good. | Pages were bounded by count. | And by size. |
| The console could say "compliant" despite a mismatch, if a later seal came from a clock far behind. | It searched times that need not rise. | It scans them. |
| The report on a receipt for a lane that was never opened panicked, and lane 0's could share another's address. | The test's findings had every kind of evidence at once. | Both are shown. |
| An outage of the replicas ended the office's alarm about rewritten history, until it looked again. | | Only a root that extends the last ends it. |
| A checker that was cut off from the replicas kept every probe, each retrying. | Partitions were short. | It keeps 256 receipts, and 4,096 bypasses. |
| Questions between replicas piled up behind a disk that hangs. | The test disk fails, but never hangs. | Beyond 1,024 they are refused. |

The reading found nothing wrong in the rules for majorities, seals, deadlines and verdicts, which is what the simulations exercise. The faults lay beside them:
in tidying up, in what an error is taken to mean, and in settings that no test has the time for.

## The serving side

A second reading took the vaults, retention, the tap, the gateway, the link, the HTTP server and the console's pages. Each of these has a test that failed first.

| What could happen | Why no test had seen it | Now |
|---|---|---|
| **A disk that gave I/O errors for a while lost its files for good.** A read or a scrub indexed each as empty, and an empty file is pruned. Vaults that share storage would all do so at once. | No test disk failed a read and then recovered. | Repair replaces what cannot be read, but the file is kept until it is dead, and taken back if it reads again. |
| **Vaults retired one at a time, waiting for repair each time, lost confirmed exchanges.** The vault that should take a stripe over had long since passed it in its peers' inventories, and reported no backlog. | Vaults were only ever added. | Repair begins again when the ring changes. |
| **Vaults started on the folders of an earlier accord could not open new exchanges.** Lanes are numbered from 1 again, so old and new shards had the same names. The runbook's last resort is a new accord. | Every test starts with new folders. | A vault marks its folder, and refuses another accord's. |
| **A gateway whose key came from another `operator.key` served what no vault could open.** Nothing showed it until every one of its samples had been missed. | Tests make all keys at once. | A vault greets with its key's fingerprint, and the gateway refuses requests. |
| An inventory stepped over a file that it could not read, so the peer never heard of those shards from it. | As for the first. | It fails, and is asked again. |
| A write waited for ever, and held up its link, if three of its vaults were retired at once. | Writes time out in the vaults' queues, and it was in none. | It fails. |
| The client of an over-age exchange was told `unavailable`, and never `over_age`. | The test asked only for an error. | It is told the ending that is recorded. |

It found nothing wrong in the order of retaining, committing and releasing, in the limits that decide pruning, or in the parsing of requests.
Again the faults lay in what an error is taken to mean, and in changes and mistakes that no test had made.

## The vaults again

A third reading took only the vaults, their store and retention. Each of these has a test that failed first.

| What could happen | Why no test had seen it | Now |
|---|---|---|
| **A file that was missing for a moment, or read once as zeros, was lost for good.** A scrub indexed it as empty, and it was pruned. A read saved an empty index and told nobody; the scrub found the file itself sound, and the next start pruned it. | The last reading had mended this for I/O errors alone. | One function indexes a file afresh, and tells repair. What a file was known to hold keeps it until that is dead. |
| **Files that had given I/O errors were withheld until the scrub came round**, which takes 40 minutes at full size. After an outage of shared storage, reveals would be missed with every byte in place. | A test's store is scrubbed in an instant. | The byte that failed is tried every two seconds. |
| A vault under repair went past a peer's file while that was away, and never heard of it again. | | A file that comes back sends peers to the beginning. |
| **One vault with a hung disk could make a reveal late.** If three others were briefly down, the opener waited for the hung one, with a patience that doubles, and did not ask the three again. | A paused process loses its connections. One with a hung disk keeps them. | Vaults that failed, or offered nothing, are asked again meanwhile. |
| **One amendment could retire any number of vaults**, even all, or leave repair nowhere to rebuild, or shuffle the ring by which it finds shards. | The documents said not to. | Each is refused. A ring of nine or fewer cannot shrink, since every stripe lies on all of it, but a vault can be replaced. |
| A vault would not start if a file without an index gave an I/O error, and did not count damage that it found at a start. | | It starts, counts it, and keeps the file until it can tell what is in it. An index is trusted only for a file of its length. |
| One file that could not be removed kept all later ones, until the disk was full. | | Pruning goes on past it. |

Three things remain. Nothing makes the operator wait for repair between two retirements. A file that reads as zeros is still pruned if the vault
starts before it has been read rightly. And one that has no index and never reads again stays until somebody removes it.

## Connections, and the measuring tools

Another reading took `node`, `load`, `bench` and `bare`. Each of these has a test that fails without its fix.

| What could happen | Why no test had seen it | Now |
|---|---|---|
| **Any key could fill any node's memory with calls that were refused.** gRPC does not cancel a call that its tap handle turns away, so the call stayed until a deadline of the caller's choosing, and kept its connection from being collected. 3,000 refusals left 9,200 objects. | Floods were of calls that are allowed, and short. | The handler refuses, still before a message is read. |
| A stranger who opened a connection and said nothing delayed a node's stopping by 15 s. | Tests' handshakes finish. | Stopping ends them. |
| **The benchmark could report "every verdict a match" before the last trial's epochs were judged.** It waited for closed epochs to hold as many exchanges as were answered. But they also hold every earlier trial's warm-up, which after a search can outweigh the last trial. Replays could then also run beside the bare trial, and slow it. | Its test runs one trial, with no search. | It waits until two more epochs are published and closed. |
| **A bad baseline could excuse any delay.** The bare trial had only to be as slow as the audited one, and need not have answered. | The bare server seldom fails first. | It must meet its own limits: 99.99% answered, and a p99 of 100 ms. |
| A node that died went unnoticed, and its CPU dropped out of the cost. | Service goes on without it, as it should. | The run does not count. |
| Under overload, CPU for each request was too low: answers that came after the period were counted, and their CPU was not. | Costs are quoted at rates that are sustained. | It is divided by the answers that ended in the period. |
| A stream that lacked its last receipt and was then cut counted as failed, not wrong. A status such as 201 or 302 counted as a refusal. | Neither counts as answered. | Both are wrong, and fail the run. |

Figures that were measured before these fixes were not measured again for them. What is left: `load --pace` takes the pace on trust, so against a faster server its total
latency is too low. Noise in a bare trial, short of 100 ms, still counts in the audit's favour, which is why both trials are printed. And the audit "keeps up" by its count of
published epochs that lack verdicts, which would not show seals that come late. [Those were fixed later](bugs/benchmark-can-flatter.md).

## The replicas again

A further reading took lanes, the ledger, the replicas, the checker and the office's draw once more, asking what a starved or paused node does between a check and an act. Each of these has a test that failed first.

| What could happen | Why no test had seen it | Now |
|---|---|---|
| **An honest operator missed a reveal that was waiting in the replicas' own queues**, or whose draw the replicas could not read back. Ticks depend on neither. | Faults slowed whole replicas, and so their ticks too. | A replica that keeps a vault waiting [holds the deadline off](reveal-fact.md#a-replicas-own-queue). |
| **A spell of I/O errors deleted every pack that was scrubbed meanwhile**, evidence bundles included. Replicas that share storage would lose them all at once. | The first reading asked only about descriptors. | The blobs are copied again, but the file stays until they have been, and is taken back if it reads. |
| **A tile that gave an I/O error, or could not be opened for want of descriptors, could cost its lane.** A replica that is catching up drops a lane with a damaged tile if no other lists that tile, as when the other holder was wiped. | The first reading mended packs and snapshots, and overlooked tiles. | The replica waits until it can read the tile. |
| A steward that had been overtaken by a late opening still wrote its misses. They were then counted as openings, which gave a `reveals-overdue` finding. | The test let the steward die between its note and its misses, but never lose the note. | Misses are written only by a round that sees the note. |

It found nothing that gives two roots or two draws, or changes a verdict. It also got one thing wrong. We saw that a ledger, snapshot or journal that gave an
I/O error at a start was taken for damaged and replaced, and left it so, that one bad sector should not need a person. The soak's `io-errors` then failed every replica's
reads for 0.4 s while they started, and the cluster was gone for good. A start now waits until those files can be read, and a bad sector in one does need a person.

## The tap, the gateway and the formats

The last reading took `tap`, `link`, `gateway`, `audit`, `accord` and the office's draw. Each of these has a test that failed first.

| What could happen | Why no test had seen it | Now |
|---|---|---|
| **A tap that started with the first terms could serve a retired model**, and each such answer would be a mismatch. Opening a lane brought no amendments, and nothing waited for the goroutine that does. | That goroutine starts first, and needs fewer calls. | The tap asks for them itself before it serves. |
| **A model could be retired under a running answer**, with the same result. The notice left out the 30 s that a tap gives a stuck gateway to end an over-age exchange. It also overlooked shorter epochs under an amendment that lay between the open terms and the newest. | The test compared the notice with `max_age` alone. | It counts both. |
| A gateway could put 1 KB of its own text in a tap's log, as the reason for hanging up, if the tap's sender noticed before its receiver. | Only the receiver hid it, and that nearly always comes first. | Both do. |

It found no way to release a byte early, or to foresee, dodge or fake a sample. One thing remains: a running tap does not take up an amended list of gateways until its next lane.

## Names

A word that had two meanings kept one. A **boot** is a replica's, and a tap's time on one lane is a **shift**. A **life** is the random number
of one run. An **opening** reveals an exchange, and a tap **claims** a lane. A **piece** is part of a frame, and a run of records is an **excerpt**.
A **checkpoint** is the signed note, and a shelf writes a **snapshot**.
