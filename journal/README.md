# Journal

One entry for each decision that shaped Tapseal: the problem, the options with their numbers, the choice, and what we guessed wrong.
A figure here is as it was when the decision was made, often on a busy machine, and its entry says so.
[The architecture](../docs/internals/architecture.md) has the result without the history. [The bugs](bugs/README.md) have entries of their own.
Every review, attack, reading and independent check that these pages mention was made by a language model, and none by a person.

## The twelve that matter most

| Problem | Choice | The deciding number |
|---|---|---|
| [Every answer waits for a replicated log](commit-path.md) | One log for each tap, with no leader | Killing a replica stalls it for 22 to 43 ms, and etcd for 364 ms at best |
| [A stream may release only committed bytes](streaming.md) | One record for each frame, not for each token | About 40,000 records a second, against up to 8.4 million |
| [The operator must keep all its text](retention.md) | A 6+3 erasure code, written before the commit | 0.62 of the text on disk, against 1.20 for three copies; a slow vault costs 1 ms, and not 75 |
| [Retaining and committing in turn is slow](overlap.md) | Stay slow: done at once, a power cut makes an honest operator look like a cheat | It would have saved a third of the added delay |
| [A frame is dear, and waiting for one is too](rounds.md) | Frames leave by the clock | Sending them at once took seven more cores, with a worse p99 |
| [Bad output can be rare and huge](draw.md) | Half the samples by byte, from a verifiable draw | They caught stolen weights in 58 epochs of 60, and samples by request in 5 |
| [An overloaded operator looks like a stalling one](reveal-fact.md) | The deadline measures silence | 0 missed reveals, against 5,520 with a fixed deadline |
| [The audit's own traffic can carry secrets](one-way-out.md) | Only taps leave the site, and they rebuild each opening | 256 MiB in 4.6 s before; about 130 bits a second after |
| [A replica may lie](facts.md) | Signed facts that only grow, and [certificates](certificates.md); not Byzantine consensus | CometBFT stops with two of six down, and a disk that was full for 3 s killed it three times of three |
| [A real engine must replay exactly](batch-invariance.md) | Require bits that do not depend on the batch | 1,940 replays of 1,940, against 8 of 314, for a third of the throughput |
| [Training sends nothing through a tap](real-cores.md) | Fill spare time with work that can be sampled | On a real core, 24% is unexplained with no training, and 35% with 10% |
| [Fault tests were slow and flaky](fake-clock.md) | Run the real roles on a fake clock | 2.9 s for a scenario, against 24 |

## Today's design, part by part

Many entries were replaced by later ones. These are the ones to read for how each part works now, and why.

| Part | Read |
|---|---|
| The tap's path | [client-loops](client-loops.md), [tap-loops](tap-loops.md), [raw-receipts](raw-receipts.md), and [tap-costs](tap-costs.md) for where its time goes |
| Gateways and vaults | [rounds-by-load](rounds-by-load.md), [retention](retention.md), [shared-text](shared-text.md), [reused-files](reused-files.md), and [gateway-account](gateway-account.md) |
| Commits | [commit-path](commit-path.md), [intake](intake.md), and [commit-account](commit-account.md) |
| Overload, and full disks | [admission](admission.md), [tap-overload](tap-overload.md), [sharing-room](sharing-room.md) |
| How the replicas agree | [facts](facts.md), [certificates](certificates.md), [ballots](ballots.md), [ledger-time](ledger-time.md) |
| Recovery from old disks | [recovery-rules](recovery-rules.md), [reminders](reminders.md), [bookmarks](bookmarks.md), [pledges](pledges.md), [no-service-in-a-wait](no-service-in-a-wait.md), [shown-once-copied](shown-once-copied.md) |
| Serving through faults | [health](health.md), [serving-while-late](serving-while-late.md), [resumed-streams](resumed-streams.md), [racks](racks.md) |
| Samples and verdicts | [draw](draw.md), [two-draw-keys](two-draw-keys.md), [openings-without-text](openings-without-text.md), [endings](endings.md) |
| Real engines | [batch-invariance](batch-invariance.md), [engines-at-full-speed](engines-at-full-speed.md), [gpu-recipe](gpu-recipe.md) |
| Training and signalling | [idle-work](idle-work.md), [engines-share](engines-share.md), [signalling](signalling.md) |
| Upgrades | [levels](levels.md), [rule-sets](rule-sets.md) |
| How fast it all is | [measuring-speed](measuring-speed.md), [where-the-time-goes](where-the-time-goes.md) |

## Every entry

Where a later entry replaced all or part of one, the answer says so.

| Entry | The question | The answer |
|---|---|---|
| **Aim** | | |
| [main-job](main-job.md) | What is the number that matters? | Audited requests a second, with at most 25 ms added at p99 |
| [load](load.md) | How is it measured without flattery? | An open loop that checks every answer |
| [measuring](measuring.md) | How is a gain told from a quiet host? | Stolen time and the floor beside every trial, and noise on demand |
| [measuring-speed](measuring-speed.md) | How is each target of speed measured with one command? | The deployed rate of samples, proxies beside the audit, and one link of a fleet on ten cores |
| **Serving** | | |
| [commitments](commitments.md) | What does a tap commit? | Two salted running hashes, records of one size, one signature a frame. **Its hashes were replaced by [format](format.md)** |
| [format](format.md) | What must change so that any engine can be audited? | Typed events in one string of bytes, opaque metadata, padding, and a nonce from the tap |
| [streaming](streaming.md) | How can a stream release only committed bytes? | A record for each frame |
| [commit-path](commit-path.md) | Which replicated log? | One for each tap, with no leader |
| [http-server](http-server.md) | Which HTTP server? | A short path of our own, before `net/http`. Since [small-tap](small-tap.md) it takes every request |
| [floods](floods.md) | How does a tap keep its lane when clients flood it? | Parsing in linear time, and short steps that wait while the process is behind |
| [client-loops](client-loops.md) | How does a tap serve thousands of connections without waking a thread for each? | A few loops with two queues each, which look at the clients once a millisecond |
| [canonical-prompt](canonical-prompt.md) | In what form are messages, tools and schemas committed? | JSON in a fixed order, with the client's own order inside schemas |
| [agents](agents.md) | How do agents and Anthropic's clients get through? | As thin translations to one prompt, with limits from the policy and the model's context |
| [responses](responses.md) | How can the Responses API work if nothing is stored? | As a translation; and for a library that sends back only ids, the ids carry the text |
| [leases](leases.md) | How does a client learn that a tap's key is no longer in force? | Replicas date the key every minute, in a header, and clients refuse an answer whose dates are an hour old |
| [dead-keys](dead-keys.md) | What may a replaced, withdrawn or retired key still do? | Nothing new. One function decides, in the call itself, on every role |
| [limits-of-keys](limits-of-keys.md) | Which other limits of keys and privacy can be removed? | A test now refuses pending terms. Four others stay |
| [signers](signers.md) | Who signs each statement, and which terms does a piece of code mean? | One table of roles and keys; and terms that are asked for by epoch, or as the directory |
| [raw-receipts](raw-receipts.md) | How can a client check a receipt and know no API? | A second tree, over the bytes that are sent, whose hash is the record's nonce |
| [append-proofs](append-proofs.md) | How are proofs saved while a program appends to the file? | In a second file |
| [tasks](tasks.md) | How are completions, embeddings, log-probabilities and `n` audited? | A task in the prompt, notes in the answer, and one exchange for all the choices |
| [python](python.md) | How does a Python user refuse an answer with no receipt? | One argument: an HTTP client that checks each event once, with a running hash. **Its parsers were replaced by [raw-receipts](raw-receipts.md)** |
| [accounts](accounts.md) | How does an operator do keys, limits and billing? | Five more refusals, nine headers, signed keys, and a meter outside |
| [retention](retention.md) | How does the operator keep everything? | A 6+3 code at write, with no index of exchanges |
| [object-store](object-store.md) | Should the vaults be only a buffer in front of an S3 server? | No. It takes less CPU and code, but reveals more slowly, cannot tell when it has lost data, and the demo would need Ceph |
| [long-streams](long-streams.md) | How is a long answer opened without reading everything that its link sent meanwhile? | The gateway appends it to a copy of its own, every few segments |
| [one-exchange-one-job](one-exchange-one-job.md) | Where do a request's choices go? | To one server, with one timer and one charge |
| [engine-overload](engine-overload.md) | When is an outside engine overloaded? | When its queue is too long for its pace, and not when a burst, a batch or a long prompt fills it |
| [busy-gateway](busy-gateway.md) | How does a gateway that is short of processor time refuse? | While its rounds are late it begins four requests in each, and its taps refuse: first tokens in 1 s, against 10 to 33 |
| **Speed** | | |
| [pipes](pipes.md) | Can a frame cost less? | Yes, without gRPC, growing files or late timers; the saving bought shorter rounds |
| [speed](speed.md) | What was in the way? | One goroutine, the price of a frame, and waking threads |
| [batching](batching.md) | How long may a frame wait to fill? | A little longer than the vaults take over one. **Replaced by [rounds](rounds.md)** |
| [rounds](rounds.md) | Should frames leave by the clock, or as soon as they can? | By the clock: every 8 ms, or 4 if the links are few. **[intake](intake.md) widened that** |
| [rounds-by-load](rounds-by-load.md) | How long should a round be, and which loop flushes it? | 4 ms, unless something is behind or the vaults are near; one loop, with large frames aside. **Its lengths were replaced by [rests](rests.md)** |
| [rests](rests.md) | Can one rule time the rounds, and do self-clocking or spare shards help? | A flush is paid for with a rest; self-clocking gains nothing, and a spare shard 1 ms for a quarter more disk |
| [gateway-account](gateway-account.md) | Where does the time of gateways and vaults go, and what stands in the way? | Compression, reading, and nine writes and syncs in each round; a sixth of it went |
| [numbered-words](numbered-words.md) | What is cheaper than searching for matches? | A dictionary of words, which is better on prose and worse on code |
| [compression](compression.md) | What is the cheapest coding within the vaults' limit? | Our own, which looks for matches only where words begin; on a busy machine only instructions count |
| [tap-loops](tap-loops.md) | How does a tap pass nothing between goroutines, and hash while the vaults sync? | Whoever has an event does all its work; one frame is hashed ahead, and copied back if it is lost |
| [paired-hashes](paired-hashes.md) | Can a token's hashing be cheaper, with the same formats? | Two at a time take 450 ns, not 1,040. Not shipped: it needs assembly in the tap |
| [overlap](overlap.md) | Can a frame be retained and committed at the same time? | No. After a power cut, an honest operator and a cheat would look the same |
| [threads](threads.md) | Why did one trial collapse, and the next not? | A backlog cut answers into more pieces, and idle threads woke for nothing |
| [tail](tail.md) | What makes the p99 on one machine? | Reveals and pruning on the shared disk, each hiding the other |
| [slowest](slowest.md) | How do requests get past paused vaults, and past a link that surges? | A twin of the segment on other vaults; a limit that each tap finds for itself. **That limit was replaced by [overload](overload.md)** |
| [overload](overload.md) | Why did a busy host collapse, and how should a tap refuse load? | The generator ran out of threads; by a fixed rate and the gateway's capacity, before parsing. **That rule was replaced by [admission](admission.md)** |
| [tap-costs](tap-costs.md) | Where does a tap's time go, for a request and for a token? | Mostly to wake-ups and cache misses; a token is framed at once, and streams share their frame's tree |
| [slowest-hundredth](slowest-hundredth.md) | What do the slowest 1% wait for, at 40,000 a second? | Collections, and bursts that fill the machine; busy nodes collect less often, and a busy reader takes no breaks |
| [tap-window](tap-window.md) | What keeps frames from piling up in front of a tap that is behind? | The gateway holds text back, which then joins into fewer pieces |
| [tap-overload](tap-overload.md) | How does a tap refuse what it has no processor time for, and leave a sick gateway? | By how long requests wait for its loop, and by how long they take to begin |
| [one-queue](one-queue.md) | What replaced the five controllers of overload? | One kind of queue, as long as its oldest request's pace allows |
| [admission](admission.md) | How does a tap refuse overload with no setting, and leave room in a flood? | By the predicted wait, once a moving queue has grown; links take turns; whoever holds most loses a place |
| [arrears](arrears.md) | How is a slow second told from a surge, and what collapses on 32 cores? | By the link's shortfall; the gateway sheds a surge's first requests; the machine is full at 26 cores |
| [pushes](pushes.md) | Why did an idle cluster take a core? | Polling; calls are now held until there is news, which saves nearly half |
| [growth](growth.md) | Why did 256 links and large draws overwhelm a machine? | Every node turned to every tap; a few now do, and rounds stretch under overload |
| [loss-at-peak](loss-at-peak.md) | What does losing a node at peak cost the other links? | At most 7 ms, if it is killed; a silent host is unmeasured |
| [https](https.md) | How does a tap serve HTTPS cheaply? | The short path serves TLS, through its public API alone |
| [closing](closing.md) | When has an answer been delivered? | When its client shows it, or has had time to. Every connection closes in the same stages |
| [http2](http2.md) | And HTTP/2? | Streams of our own on a library's framer, with one write for all of a connection's tokens |
| [frames](frames.md) | What limits one machine with eight HTTPS links? | The processor; so frames are fewer, and openings read less. **Its rounds were replaced by [rounds](rounds.md)** |
| [price-of-a-commit](price-of-a-commit.md) | How close can a commit come to one message and one sync? | About 1.5 times that: replicas read while they sync, and join the batches that have queued. **Replaced in part by [intake](intake.md)** |
| [commit-account](commit-account.md) | Can a commit, or an idle cluster, cost half as much? | No: the messages and syncs alone cost as much as a replica does. Two small gains |
| [a-batch-in-a-replica](a-batch-in-a-replica.md) | Why did a batch take twice as long in a replica, and what does an idle cluster do? | Timer slack, and a clock that starts sooner. Idle cost is messages on which promises rest |
| [many-links](many-links.md) | Why did 64 links wait for seconds, and what holds up their commits? | The generator was behind; a busy replica reads on one thread and syncs on another |
| [intake](intake.md) | Can vaults and replicas cost what their messages and syncs do? | No. Fewer threads and rare verification save a fifth of the cores with 64 links. With eight, rounds of 4 ms spend that and more |
| [cheaper-commits](cheaper-commits.md) | What is left to save in a commit, and in an idle cluster? | The check of a tap's own heads, and little else. An idle cluster's cost is its many cold wake-ups |
| [paced-streams](paced-streams.md) | What limits a link with 9,000 slow streams? | The processor, not a stage; so first tokens go first |
| [frame-in-the-tap](frame-in-the-tap.md) | Why does a paced frame take 11 ms in a tap? | Hashing on one thread, cache misses, and several packets to each connection. Spacing writes was not kept |
| [pieces](pieces.md) | What do a token and a prompt cost, and why do paced streams have gaps? | Mostly cache misses, so compression keeps no table; threads wait for a processor |
| [retaining-a-frame](retaining-a-frame.md) | Why does retaining take three times a round trip? | Two slow vaults in one stripe, and cache misses; so gateways prefer quick vaults, and tokens gather in a table |
| [reused-files](reused-files.md) | How can a vault write over old files, when their shards are valid and their time is up? | Mask each file with a key that only its name has. **From level 2 the key is [in the file](sifting.md#keys-in-the-files)** |
| [sifting](sifting.md) | How does text go on time when its file also has text of a later term? | The file is copied without it, an epoch later |
| [busy-vaults](busy-vaults.md) | How does a gateway tell a busy vault from a dead one? | By any progress; and it stores nothing twice on vaults that are behind |
| [silent-vaults](silent-vaults.md) | How soon can a gateway give up on a rack, without false alarms? | After 40 ms, if that is unusual for the rack, and the other vaults are steady |
| [shared-syncs](shared-syncs.md) | Why did two gateways cost a vault two syncs in each round? | It began at the first message. It now waits briefly for those that usually come |
| [scale](scale.md) | What appears only on a hundred machines? | No broken promise, but a cost for each frame, and a reveal that stalled serving |
| [full-vault](full-vault.md) | How does a vault that holds an hour reveal, prune and repair without stalling? | Indexes read in small sections, and every burst spread out |
| [upkeep](upkeep.md) | What do openings, pruning and repair cost the requests? | Little, once a vault reads each segment once, from six peers, and spreads the work |
| [runs-on-one-machine](runs-on-one-machine.md) | What did each version measure on 32 cores? | From 752 requests a second within 25 ms, in cleartext, to about 24,000 over HTTPS |
| [first-baseline](first-baseline.md) | What was speed first measured against? | The first version that did the whole job. **Replaced by [baseline](baseline.md)** |
| [baseline](baseline.md) | What is speed work measured against? | `ebf66e9f`, whose faster stand-in and generator are no gain of the audit's |
| [last-figures](last-figures.md) | Which targets does one machine meet? | Agents' delay and storage. At 40,000 chats a second it is slower than the baseline |
| [the-new-path-timed](the-new-path-timed.md) | Does the rebuilt path meet its targets? | No. A usual link is 5 ms quicker, but 40,000 a second add 35 ms or more, and 8 cores |
| [release-timed](release-timed.md) | Which targets does the release meet, against the last? | Paced chats, storage and faults. 40,000 a second add 25 to 28 ms, and 6 to 7 cores |
| [figures-of-0.2.0](figures-of-0.2.0.md) | How fast was 0.2.0, under each load? | The tables of its manual |
| [shared-text](shared-text.md) | How is repeated text stored once, and kept while it is needed? | Chunks and recipes, an index that gateways share, and a floor in each vault |
| [resumed-streams](resumed-streams.md) | How does an answer outlive its gateway or its engine? | The tap begins a second exchange with the same salts; a gateway splices two servers within one |
| [agents-at-a-site](agents-at-a-site.md) | Why did paced agents on many machines wait a second, and store several times too much? | Renewals and twins no longer end a segment; cheap inventories; an allowance for late recipes; large frames hashed on four threads |
| [large-prompts](large-prompts.md) | How do large prompts cross tap and gateway cheaply, and hold up nothing smaller? | Long strings kept from the JSON library, slices on the link, and room for each size |
| [second-office](second-office.md) | How does the audit outlive its office? | Several run at once, with one draw key, and count as one party |
| [racks](racks.md) | Which code bears the loss of one rack in three? | 5+4, confirmed at eight. With a rack out the code changes, and never the margin |
| [agents-tail](agents-tail.md) | Why were the slowest of agents' calls so slow? | Acknowledge an upload before it is answered; a quiet gateway sends its recipes at once. Seven cores are still missed |
| [agents-load](agents-load.md) | What does a coding agent send? | Conversations fitted to two public traces, with 96% of their text repeated |
| [runs-on-many-machines](runs-on-many-machines.md) | And on up to 97 machines? | An hour at full load, three times that load, 400,000 streams, power loss and three sites; over HTTPS, 320,000 requests a second, but no gain in latency at 64 links |
| [targets-on-many-machines](targets-on-many-machines.md) | Do the paced Accord, a site of agents and the long epoch hold on separate machines? | Nothing is lost, through a lost rack and power cuts. Both targets of 25 ms are missed |
| [last-runs](last-runs.md) | Where does the time go with 64 paced links, and what do the targets give at full length? | Nothing is lost. Both targets of 25 ms are still missed |
| [where-the-time-goes](where-the-time-goes.md) | Where do the time and the cores go on 121 machines, beside the least that they could need? | Three times the least at the median, and starved hosts make the tail. The audit's cores fell from 75 to 52 |
| [fleet-behind-engines](fleet-behind-engines.md) | What does a fleet cost behind engines, and has its delay fallen? | Gateways take 83 cores where they took 218. The commit is 2 ms shorter, and the vaults' packets now stand in the way |
| **Surviving** | | |
| [repair](repair.md) | Which shard should a vault rebuild, and when may it say that it is ready? | The one that the stripe's recorded placement gives it; only once it lacks nothing |
| [old-disks](old-disks.md) | What if a replica's lanes come back old or empty? | Boot ids, so that no acknowledgement outlives its disk |
| [restarts](restarts.md) | What should a flapping link, a tap's restart or a paused gateway cost? | No more than the fault: an early seal, a tap that serves while it drains, and a limit on silence. **Its drain was replaced by [drains](drains.md)** |
| [ledger-guard](ledger-guard.md) | And its ledger? | Ask all the others, or copy a barrier that a running majority commits; etcd's Raft, not its server. **Its store was replaced by [certificates](certificates.md)** |
| [reminders](reminders.md) | Whose word shows that the replicas' disks are old copies? | Only a majority's signed milestones, which every role keeps in one way |
| [recovery-rules](recovery-rules.md) | Where is it decided whom a replica waits for? | In one table with no I/O, which is checked in every state |
| [failures-by-profile](failures-by-profile.md) | How does a vote say which profile answered? | By the number that it has already |
| [no-service-in-a-wait](no-service-in-a-wait.md) | May the links serve while the replicas doubt their disks? | No. That replaces dated lanes and long epochs |
| [shown-once-copied](shown-once-copied.md) | When may a decision be shown? | Once an office or a checker could give it back |
| [what-a-restore-can-still-lose](what-a-restore-can-still-lose.md) | Which losses to a restore or a liar stay, and why? | Those that no other node has heard of |
| [dated-lanes](dated-lanes.md) | Where do three replicas put records, if the fourth may know of more lanes? | In a new lane, whose number comes from the clock |
| [bookmarks](bookmarks.md) | How does a replica tell a restore from a power cut? | Other nodes keep its own signed count, and the sizes of its lanes |
| [failing-disk](failing-disk.md) | Must answers wait for a tap's failing disk? | No. The tap says that it has stopped, and a restore then gives a finding |
| [pledges](pledges.md) | How can nodes that were cut off show that nothing was sealed? | No replica cosigns a seal until one of them holds its pledge |
| [kept-lanes](kept-lanes.md) | May a seal close a lane while a replica is absent? | Not for a day, unless the link is over its restart budget |
| [lost-majority](lost-majority.md) | And if a majority of the disks is lost? | Stop, until both parties sign a successor accord |
| [serving-while-late](serving-while-late.md) | May the links serve while a seal, a draw or a verdict waits for somebody else? | Yes, for up to a day, and the audit follows |
| [sharing-room](sharing-room.md) | How is free space shared out, so that no one client fills it? | Nobody may hold more than a few times what it leaves free |
| [full-replicas](full-replicas.md) | How does a full replica free its own disk, and outlive a failed write? | It refuses new work first, and writes again from memory |
| [layout](layout.md) | How should the code be laid out, and what must the tap's binary hold? | Storage under its role, the lab apart, and three programs. **Replaced by [small-tap](small-tap.md)** |
| [small-tap](small-tap.md) | How small can the tap be? | 17,800 lines in one folder, from 25,000, with one HTTP/1 server. The target of 15,000 is missed |
| [smaller](smaller.md) | What else can be taken out of the product? | Shell completion, code that only the lab used, and questions of yes or no: about 350 lines. The rest has a measured reason or a user |
| [release](release.md) | How do parties get the same bytes, and what must a Helm chart not do? | A version in the source and an empty environment; no automatic genesis, and no automatic restart of a replica |
| [file-layer](file-layer.md) | How do we stop taking a failed read for lost data? | One classifier, and proof of the loss before anything is discarded |
| [state-files](state-files.md) | How are small files kept? | One writer, which syncs, and one frame with a checksum |
| [folder-identity](folder-identity.md) | Can an identity tell a node that its disk is missing? | Only that its own folder is there. A new disk and a bare mount point look alike |
| [gaps](gaps.md) | Did a tap crash, or is the operator hiding? | Only signed evidence accuses. **Its stored findings were replaced by [facts](facts.md)** |
| [old-terms](old-terms.md) | What keeps a node from working under an old accord, and an unreachable vault from being accused? | Amendments travel ahead of every message on a request's path; a deadline runs only while a vault is in touch |
| [amendments](amendments.md) | How do keys and models change? | Whole new terms in the ledger, from a stated epoch; any replica passes them on. The next entry replaces the encoding |
| [amendment-edits](amendment-edits.md) | How can a thousand models and amendments cost no request? | An amendment holds only its changes, and nodes send and keep it once |
| [two-signatures](two-signatures.md) | Should a new key or a successor need less than both parties? | No: each remedy gives one party a worse power |
| [several-profiles](several-profiles.md) | How does one name run on mixed hardware, or try a new build? | The gateway chooses among the profiles that the tap offers |
| [cached-tokens](cached-tokens.md) | How does a count that cannot be replayed reach the bill? | Beside the frame, rounded, and counted as signalling |
| [model-updates](model-updates.md) | How do weights change under one name, with no failed request? | The tap names the profile, and four rules go |
| [retirement](retirement.md) | When does a retired node leave, and which amendments are refused? | At a point in the audit's progress; each party asks its own nodes what they can spare |
| [simpler-amendments](simpler-amendments.md) | Can moves and retirements be stated outright? | One step of four was taken. The others break the guide's commands |
| [clean-stop](clean-stop.md) | Can a replica restart while another of three is dead? | Yes, if a running peer witnessed its stop, and has seen no start since |
| [taking-records-back](taking-records-back.md) | What if most replicas go back within an epoch? | Taps keep their records until the seal, and send them again |
| [two-lost-disks](two-lost-disks.md) | How many lost disks does a fresh write bear? | Two, by the racks' table of codes |
| [restored-facts](restored-facts.md) | Who gives back the facts that a restore loses? | The offices and checkers, which keep copies of all recent ones |
| **Auditing** | | |
| [sealing](sealing.md) | What is an epoch, if clocks cannot be trusted? | A cut across the lanes. **Its coordinator was replaced by [certificates](certificates.md)** |
| [lying-replica](lying-replica.md) | What does an even number of replicas buy? | An honest replica in every overlap, so that signed reports are enough and no Byzantine consensus is needed |
| [attacking-as-a-replica](attacking-as-a-replica.md) | What can one liar still do after the seal? | Signatures stop it from forging, but not from erasing; six holes were closed, and four attacks were left. **Its defences were replaced by [certificates](certificates.md)** |
| [saved-evidence](saved-evidence.md) | How do votes and findings outlive a replica that erases the ledger? | Each replica saves them on its own disk, and merges a majority's before it answers. **Its defences were replaced by [certificates](certificates.md)** |
| [one-verdict](one-verdict.md) | How does a challenge get only one verdict, under the right terms? | Replicas remember the first reveal, so checkers need no disk; seals name the accord's version. **Its defences were replaced by [certificates](certificates.md)** |
| [counts](counts.md) | How do the counts of epochs, probes and votes withstand one liar? | Replicas remember what they saw published; figures go by the median checker; a checker asks the replicas in turn. **Its defences were replaced by [certificates](certificates.md)** |
| [fences](fences.md) | How can one replica be kept from ending a healthy lane? | Each replica checks the grounds for a fence, the tap needs two replicas' word, and a majority reserves each lane |
| [findings-signed-twice](findings-signed-twice.md) | How can no finding rest on one replica's word? | Two replicas sign each, and each must have seen it by its own clock. **Replaced by [facts](facts.md)** |
| [what-a-liar-can-move](what-a-liar-can-move.md) | Why did the promise about one liar change? | Evidence can be protected, but a measurement can be moved within the honest range in any design |
| [facts](facts.md) | How can findings and blame withstand a liar with less machinery? | Replicas sign what they measure, and readers derive the rest. CometBFT and no consensus both lost |
| [certificates](certificates.md) | Can the ledger and its saved copy be one thing? | Yes: one store of facts, and Raft only to break ties. **Raft was replaced by [ballots](ballots.md)** |
| [ballots](ballots.md) | How does the audit go on after a replica has lied? | Prepare and lock, in rounds of ledger time, in place of Raft |
| [endings](endings.md) | How does a challenge end if its opening is lost, or nobody can replay it? | Vaults hand the same bytes in again. What is left is `not-replayable`, decided in a slot |
| [signed-frames](signed-frames.md) | Should the gateway sign each frame? | No: it stops no thief, and lets the operator write to the lanes |
| [ledger-time](ledger-time.md) | Does ledger time need a coordinator? | No: two rules, and no signatures |
| [what-a-liar-can-add](what-a-liar-can-add.md) | What if a liar floods the facts? | Quotas, figures that only grow, and amendments on two replicas' word |
| [witnesses](witnesses.md) | How can outsiders see that the past has not changed? | One tree of epoch roots, whose compact range is in each seal, cosigned by stock witnesses |
| [chapters](chapters.md) | How can a million epochs slow no restart and no short period? | Old epochs are in files, found by number, and a hash stands for each file in a listing |
| [replica-parts](replica-parts.md) | How can a stranger see what depends on what in a replica? | Twenty parts, each with its own state and tasks, and a field for each part that it uses |
| [archive](archive.md) | How does the evidence outlive the replicas? | The office lists a folder or a bucket, writes what is missing, and reads back what it finds. **The bucket was [removed](office.md)** |
| [retention-key](retention-key.md) | How is the retention key replaced without a missed reveal? | Add, use, drop; readers try each key, and the last step looks at the data |
| [upgrades](upgrades.md) | How do two builds get along, and how is a certificate renewed? | Versions in the nodes' certificates; a gateway waits for its taps; polling |
| [level-two](level-two.md) | What does the first real upgrade by levels need, and what did its fixes cost? | Level 2 for new accords, and the last release's own program in the gate |
| [checks-of-the-first-fixes](checks-of-the-first-fixes.md) | What did independent tests find in the first fixes of 0.3.0? | Nine of them broke something; the open finds and the leads |
| [levels](levels.md) | How can nine parties upgrade one at a time, and go back? | A level in the accord, which an amendment raises; a second one for taps and clients |
| [rules](rules.md) | How can a reader check the deadline and sealing rules? | They do no I/O, and commented scenarios run against them. **Its store was replaced by [certificates](certificates.md)** |
| [draw](draw.md) | Who picks the samples? | The office's VRF, half by request and half by byte. **Its single key was replaced by [two-draw-keys](two-draw-keys.md)** |
| [draw-by-work](draw-by-work.md) | What catches a cheat on only the longest prompts? | Up to a third of the samples go by the padded size of long prompts |
| [follow-ups](follow-ups.md) | How can the office look closer at a link, without aiming at a user? | Reserves that the draw fixes, opened by orders in a later seal |
| [dossier](dossier.md) | How can a stranger see, offline, that a period's evidence is whole? | A majority of the replicas each sign a list of all that they hold |
| [many sites](many-sites.md) | How are sixteen sites inspected as one, when none may wait for another? | An accord for each, a signed roster, one density, and one cut |
| [two-draw-keys](two-draw-keys.md) | How are the office and a replica kept from trying seals? | A second VRF key, which the checkers share and use only on a cosigned seal |
| [office-stops-drawing](office-stops-drawing.md) | May the checkers draw alone if the office will not? | No: a checker and a replica could then read a chosen exchange |
| [lone-bypass-report](lone-bypass-report.md) | May two checkers overrule a third that saw a bypass? | No: most brief bypasses are seen by only one |
| [dilution](dilution.md) | What if the operator floods the draw, or keeps answers out of it? | Samples grow with the traffic, taps share a ceiling by the last seal, and what cannot be drawn counts as bad |
| [compute](compute.md) | How is work credited, so that none can come from a cache or be claimed twice? | Idle work is an exchange that the tap begins; an answer's committed tokens earn if the tap's nonce entered their arithmetic, and only up to a cap. **The nonce's usual place was replaced by [late-nonce](late-nonce.md)** |
| [late-nonce](late-nonce.md) | How do answers earn credit without defeating the prefix cache? | The nonce ends the last input, and the prompt earns nothing. **Replaced in part by [format-rates](format-rates.md)** |
| [idle-work](idle-work.md) | What should a spare accelerator compute, and what may the office conclude? | Chained int8 products; a shortfall in real time is a finding, and only false credit a violation |
| [bands](bands.md) | How can a core check a GPU's idle work? | A bit for each band of rows, of which the draw picks one |
| [open-time](open-time.md) | How much unexplained time may be the clients' doing? | All the time for which their requests were open, which earns nothing |
| [format-rates](format-rates.md) | What is an answer's arithmetic worth? | Its time at the best measured rate of its number format, whatever the batch |
| [idle-in-the-engine](idle-in-the-engine.md) | Where does a busy engine find time for idle work? | In its own loop, between steps that keep to a tick |
| [real-cores](real-cores.md) | Does the compute claim hold on real processors? | The bound does. It is strong for spare capacity, and weak for capacity that serves |
| [reveal-fact](reveal-fact.md) | Was a reveal in time? | One write-once fact, in ledger time. **Its clock was replaced by [ledger-time](ledger-time.md)** |
| [one-way-out](one-way-out.md) | How can samples leave the site, and nothing else? | Only through a tap, which rebuilds each opening; the deadline runs only while a tap stands by. At 40,000 requests a second, 3,000 verdicts take 23 s |
| [signalling](signalling.md) | How much can correct answers spell out? | Only the choices that the tap counts, once it releases on its own clock |
| [replay](replay.md) | How can inference be repeated exactly? | Record each step's batch size |
| [attestation](attestation.md) | What if the checkers cannot replay a model, or one input to it? | Taps wait for three attestations; a failed replay is set aside. **[Two are now enough](bugs/absent-checker-stops-a-model.md)** |
| [stand-in](stand-in.md) | What does the stand-in commit, and how does it call tools and follow schemas? | One byte a token, with only the depth class left free; a script that is made before the first token |
| [batch-invariance](batch-invariance.md) | And on a server that is not ours? | Require that its bits do not depend on the batch, which cost a third of its throughput. **Its recipe was replaced by [engines-at-full-speed](engines-at-full-speed.md)** |
| [engine-soak](engine-soak.md) | Can a client or a failing engine get an honest operator accused? | Not in any run. But two kinds of schema hung llama.cpp, and are now rejected |
| [vllm](vllm.md) | Does vLLM replay a real model? | On processors, only in batches of one. An answer that the engine rejects is a mismatch. **Its batches of one were replaced by [vllm-plugin](vllm-plugin.md)** |
| [vllm-plugin](vllm-plugin.md) | Can vLLM replay in batches, with its cache? | Yes, with four fixes in a plugin that tests itself at each start. **Replaced in part by [engines-at-full-speed](engines-at-full-speed.md)** |
| [engines-at-full-speed](engines-at-full-speed.md) | What does replay cost a real engine, with long prompts and adapters? | Little, with our own attention for vLLM and one changed line of llama.cpp |
| [placement](placement.md) | Which server gets a call? | The one that has its conversation, which gateways tell each other: 1.01 times the pinned prompt tokens, against 2.7 |
| [own-servers](own-servers.md) | How does a gateway gather its streams on a few servers, with the load still even? | It prefers the one below the mean on which it has most: 41 streams for each pair, against 2.3, unless conversations change links |
| [gpu-recipe](gpu-recipe.md) | How does `top_p` replay on GPUs, and how does a check find faults that begin at a threshold? | A `top_k` in the request, which no server can lack; and a climb through batches, filters and prompts |
| [engine-dialects](engine-dialects.md) | What must a profile pin, test and rewrite, so that a 200 means what was asked and no flag convicts? | A checksum, tests of what the model reads, and three new dialects. A stock SGLang is dropped once it is busy |
| [gpu-worker](gpu-worker.md) | How does idle work fit between a GPU's steps, and what can be shown with no card? | Slices of rows, in memory that it keeps, by the fastest kernel that gives the known answers |
| [client-faults](client-faults.md) | What of a client's doing can end in one of the operator's budgets? | Hang-ups, queues, crashes, silence and full vaults did. They are now blamed on the input, and a failed request goes to no second engine |
| [engine-cost](engine-cost.md) | What does the audit cost such a server? | About 11% of its throughput on a tiny model, nearly all for log-probabilities, which misses the target of 10% |
| [deployed-path](deployed-path.md) | How are the deployed path and its overload measured, with no accelerators? | The stand-in speaks vLLM's wire from a process of its own. Before tuning a gateway took 29 to 36 µs a token, four times its limit |
| [engines-streams](engines-streams.md) | What does reading such a server's stream cost a gateway? | 22 to 36 µs a token, by the machine, which is a quarter less than before |
| [one-reading-loop](one-reading-loop.md) | Can a gateway read stock streams for less? | Yes: a third less, with one loop, batches and fewer acknowledgements |
| [shared-connection](shared-connection.md) | Can the engine help to make that cheaper? | Yes: one connection for all its streams, and short events. Nothing depends on it, so a break costs only time |
| [joint-openings](joint-openings.md) | What if every sample falls in one 8 MB request? | One blob and one replay answer them all, and every queue of openings is bounded in bytes |
| [verdict-rule](verdict-rule.md) | How do checkers agree without conferring? | A vote is a pure function |
| [explain](explain.md) | How does an operator trace a mismatch? | Vaults keep what was drawn until it matches |
| [lazy-checkers](lazy-checkers.md) | What key do replayers hold, and who notices a checker that does not replay? | One derived from the checker's; each vote has a tag that the other two votes can check |
| [traces-of-numbers](traces-of-numbers.md) | What showed that a checker replayed an embedding, a score or a count? | The lowest bits, which the answer left out, and the tokens' ids; now only for legacy exchanges |
| [unknown-fields](unknown-fields.md) | How does a sealed tap keep up with clients? | An amendment names fields to drop, or to refuse with a code |
| [todays-clients](todays-clients.md) | What keeps real agents from getting stuck on a link? | The words that each one knows, and a translation where it knows none |
| [large-bodies](large-bodies.md) | How is a body of 32 MiB opened? | Whole, through limits that stretch with the accord |
| [openings-without-text](openings-without-text.md) | What shows a replay at any precision, and what does a tap hash? | The opening has only a hash of the text, and the trace covers the text itself |
| [cases](cases.md) | How does the office ask about a failure, and close it? | Signed statements about exact challenges. Closing changes no verdict, and any loss reddens |
| [notes](notes.md) | Where do inspectors' notes live, and who can read them? | Encrypted and signed, in a set at each replica, outside the ledger. **That store was replaced by [facts](facts.md)** |
| [typed-and-saved](typed-and-saved.md) | What becomes of input as people write it, and of an accord whose parties are not independent? | One decoder; refuse what is ambiguous; check when parties agree, and not when nodes start |
| [padding](padding.md) | How is an answer's length hidden from the office? | Masked frame numbers, and repeats of the last frame at the answer's own pace |
| [users](users.md) | How can a user with no key check an answer? | A pinned accord, clients that hold text back until its receipt, and Merkle proofs that outlive the records. **Its parsers were replaced by [raw-receipts](raw-receipts.md)** |
| [office](office.md) | What does an inspector see first, and what does the office not need? | What is known, how sure that is, and what to do. No sign-in protocol, S3 client, search or charts |
| [console](console.md) | When may the console show green? | Not merely when nothing bad was heard. **Its rule was replaced by [standing](standing.md)** |
| [challenge-model](challenge-model.md) | How does the office learn a challenge's model? | Two checkers name it in their votes. **The console's counts by model have since been removed** |
| [period-report](period-report.md) | Where does a past period end, and how does a year fit on a page? | Whole epochs that overlap it; bars in which one failure still shows |
| [reading-a-period](reading-a-period.md) | How does a reader judge the last hour without verifying a year? | It works back from the present, and the judge refuses evidence that does not reach far enough. **Replaced by [timesheets](timesheets.md) and [chapters](chapters.md)** |
| [standing](standing.md) | What may the office claim, and on whose word? | Four claims from one function, with verdicts counted from the signed votes |
| [one-judgement](one-judgement.md) | Why did the views of one record disagree? | Each added something of its own. Claims, cautions and the bulletin now have one source each |
| [clocks](clocks.md) | How can no wrong clock make a finding, or spoil a period? | Monotonic lengths, counted back from the present; a date only adds precision. **Replaced by [timesheets](timesheets.md)** |
| [timesheets](timesheets.md) | How can the past stand still? | Replicas certify each epoch's time and each finding's date once, and a period is a range of epochs |
| [waiting](waiting.md) | What becomes of open answers without a majority? | They wait for up to 30 s, with nothing released |
| [probes](probes.md) | Did a broken answer come from the tap? | The tap signs each TLS connection, or else each release |
| [cost-of-format-6](cost-of-format-6.md) | What did the fixes of losses and outages cost? | Nothing that three alternating runs at 20,000 a second could show |
| [health](health.md) | How does a balancer learn that a tap cannot serve, and how do its clients leave? | `/health` follows every refusal, damped and counted where the operator causes it. Each connection has a tenure |
| [request-log](request-log.md) | How does the operator learn what happens to its requests, and nothing of the probes? | Taps tell each ending's times, and carry an office's bulletin that has no grade |
| [sizing](sizing.md) | How large must a site and its checkers be? | Four measured costs for each role, in one command |
| [balancers](balancers.md) | What do nginx and Traefik need of a tap? | It holds requests while it starts, answers `/health` in the clear, and can take addresses from `X-Forwarded-For` |
| [kubernetes](kubernetes.md) | How can a disruption budget let one rack go, and no second one? | It allows any three vaults, and a larger rack is named |
| [drains](drains.md) | How can a tap restart and fail no request? | It closes its port if it has a balancer, signs that it is draining, and waits for its answers |
| [coverage](coverage.md) | How long was a link not recording, in real time? | Whenever no majority of replicas signs that it was. **Its timeline was replaced by [timesheets](timesheets.md)** |
| [security-review](security-review.md) | What did an attacker's reading and the fuzzers find? | A way to stop all sealing, a smuggled request, and ten lesser faults |
| [operator-attacks](operator-attacks.md) | Could a fresh attack, as the operator, get round the taps? | Yes, by forged source addresses, and crashes could frame an honest one. Both are fixed, and lesser ways are listed |
| [tap-counts](tap-counts.md) | What could the operator still do at a tap without its being counted? | Refuse, stall, send frames without limit, and rewrite ids. Each is now counted or stopped, at no cost that we can measure |
| [rations](rations.md) | Can one key exhaust a replica? | Not once it is charged for all that it sent since its oldest open call |
| [filings](filings.md) | How is a closure made final, with several offices? | Write at a majority, read from one, and then file |
| [one-reading](one-reading.md) | How do five readers agree on a period? | One reading, which names what it could not read |
| [rule-sets](rule-sets.md) | How is a rule mended without changing the past? | Each seal says which rules judge its epoch |
| [strays](strays.md) | How do probes find a bypass that serves only what taps refuse? | Some ask for that too, and are in no count |
| [what-flows-inward](what-flows-inward.md) | How is the operator kept from learning about probes by trial? | Nothing at a tap acts on a probe, or on one checker |
| [probes-as-customers](probes-as-customers.md) | How do probes look like customers? | They imitate the libraries' handshakes, headers and fields |
| [quiet-budget](quiet-budget.md) | How much of the compute budget does an epoch get? | It grows with the time for which requests were open |
| [engines-share](engines-share.md) | How much of the capacity may serving take? | A declared share, to which the operator keeps its engines |
| [lost-time](lost-time.md) | Who is charged for the time that a link loses? | The tap goes by its gateways' state, and leaves out the time for which it was behind |
| [outdated-terms](outdated-terms.md) | What does a claim say under terms that cannot support it? | From level 2 it is unconfirmed, and names the amendment |
| **Checking** | | |
| [promise-check](promise-check.md) | Do the promises hold, seen from outside? | A second verifier, real faults, and bugs planted to show that it can fail |
| [fourth-promise-check](fourth-promise-check.md) | What did the soak lack of the fourth design? | Five APIs, rival seals, sites, cases and confirmed orders, which showed a bug |
| [last-promise-check](last-promise-check.md) | Does 0.2.0 keep its promises, by an independent check? | No loss, wrong answer or accusation in 844 faults. Service failed while the host starved it |
| [long-runs](long-runs.md) | Do an hour of the soak and the long tier pass? | The hour does. The long tier has run only in part. It found one bug and several outdated tests, and two tests overloaded the machine |
| [long-tests-run](long-tests-run.md) | What did two more hours of the long tier find? | Of 235 jobs, 112 ran whole and 91 not at all. Two old faults of the product became known issues, and seven tests were mended |
| [hour-with-two-sites](hour-with-two-sites.md) | Does the soak's hour pass with two sites and every scenario? | Yes, once, on ten cores. Four faults of the soak itself had stopped it |
| [old-bugs-scripts](old-bugs-scripts.md) | Do the old bugs' scripts still hold? | All 122 do, 27 of them only on a later run. One variant does not, by design |
| [last-scripts-run](last-scripts-run.md) | Do all 351 scripts of earlier bugs hold, and does a site of the last release upgrade? | They do, six as ports, and 203 on the last code. The site reads the same, and serves on |
| [runs-of-the-drills](runs-of-the-drills.md) | Which versions were drilled, and what did earlier runs give? | Close to theory; the longest test failed on 8 cores |
| [reading](reading.md) | What did reading the code through find? | Several ways to lose sound data, a false accusation, and lesser faults, none in the simulated rules |
| [test-time](test-time.md) | Why do the tests take so long? | On two cores, processor time. On 32, long chains of tests that each used few cores, and that now run side by side. **Replaced by [fake-clock](fake-clock.md)** |
| [fake-clock](fake-clock.md) | Can the real roles run without real time? | Yes, in one process, at about a second of one core for a short scenario |
| [explorer](explorer.md) | Can a program find what only aimed checks had found? | It found all three bugs on the old code, one of them in only 1 run of 138, and one new bug |
| [lying-in-every-message](lying-in-every-message.md) | What does a liar find that knows no protocol? | No way to change evidence, but ways to end honest processes, to lose a checker's counts, and to spoil an honest replica's seal |
| [attack-on-certificates](attack-on-certificates.md) | What does a fresh attack on facts and certificates find? | The slots held. Six holes around them are closed: in the reader, the archive, the file of facts, the office, the checker and copying |
| [attacking-the-engines](attacking-the-engines.md) | What does a fresh attack on the engines find? | A failed batch passed for a rejection, and a client could choose the grammar library |
| [following-the-guides](following-the-guides.md) | Do the guides work as written, and the packages outside the checkout? | Most did. Deploying left out the idle worker, a replaced key led in a circle, and npm could not install from git |
| [newcomer](newcomer.md) | Do the documents alone suffice to read the console, update a model and explain a mismatch? | Yes. But `status` hid stopped replayers, and the operator could not check its own key |
| [stranger](stranger.md) | What does a first reading get wrong from the README, the concepts and the guide to the tap? | Five things, four of which overrated what is shown. The guide now follows the text, and lists all that a tap writes |
| [ten-questions](ten-questions.md) | Can a stranger learn recovery and compute from the documents? | Twice, ten answers of ten were right, though many passages needed a second reading, and some were wrong |
| [eased-tests](eased-tests.md) | What became of the tests that had been eased? | Most are strict again, and the rest were checked |
| [promises-reviewed](promises-reviewed.md) | Which weakened promises are back, and which documents disagreed? | The first five never changed. Each other has an answer |
| [why-the-limits-stay](why-the-limits-stay.md) | Is each limit one that no design removes? | Six were bugs, and are now known issues |
| [cost-of-the-fixes](cost-of-the-fixes.md) | What did the fixes after c5d421db cost? | A little disk, and no delay beyond the noise |

## Where the system departs from the first plan

| We planned | We built | Because |
|---|---|---|
| An embedded etcd server | A store of our own, and [ballots](ballots.md) | In trials the server died on a full disk, and a flipped bit made it create a key twice. [More](ledger-guard.md) |
| The Raft leader seals and keeps time | Any replica proposes, and each keeps time | A replica can lead while its lanes are still catching up. [More](sealing.md) |
| Seals stay in the ledger | A summary stays, and the seal lives on in the bundle | A year of seals was 122 MB, which every replica would hold in memory. [More](sealing.md) |
| A signature for each receipt, in two forms | One for each frame, in one form | Signing and checking would have cost more than the rest of the commitment. [More](commitments.md) |
| Counters in heartbeat records | A tally in each signed head | The draw, the budgets and pruning then need only the seal. [More](commitments.md) |
| A stored verdict | A function of the votes | There is then no race to write it, and nothing to reverse. [More](verdict-rule.md) |
| A fixed deadline for each epoch's reveals | A deadline of silence; slow openings are a finding, and at last stop service | On an overloaded machine an honest operator missed reveals by the thousand. [More](reveal-fact.md) |
| `net/http` | A short path of our own in front of it | It alone took more CPU and memory than a whole tap may. [More](http-server.md) |

## Words that have changed

Entries are left as they were written. The older ones use these words, and paths from before the [new layout](layout.md).

| Then | Now | Then | Now |
|---|---|---|---|
| abridge | header compression | nap | high-resolution sleep |
| book | the ledger's state | notes | metadata |
| boot, boot id | incarnation, its number | orders | request batch |
| disguise | probe template | parcel | queued shard |
| duty, chore | background task | patience (unless it is the policy's term) | timeout |
| ending | finish reason | pipe | framed stream |
| excerpt | record range | place | placement |
| excuse | deadline extension | pulse | heartbeat |
| holding | index entry | puzzled | has unknown lanes |
| horizon | GC watermark | ration | quota |
| image | persistent state | rota | schedule |
| insist | retry | shelf | log store |
| lack | non-inclusion proof | shift | session |
| lend | serve | sieve | demultiplexing listener |
| life | run id | spine | compact range |
| marks | flags | stamp | timestamp |
| member | Raft store | steward | coordinator |
| mend | repair | tally | counters |
| moment | failpoint | tend | anti-entropy |
| pace (of reveals) | reveal progress | track | stream |
| turnout | participation | turns | fair queue |
