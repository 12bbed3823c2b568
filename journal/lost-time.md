# Who is charged for the time that a link loses?

**The problem.** An independent test got honest operators findings in six ways, and hid most of an outage in a seventh. The tap had a separate measure for each kind of lost time. Each went by something else than the loss: by the requests that came, by a clock that ran on while the tap stood still, or by the age of its own session.

**The rule.** [One file](../core/tap/stopwatch.go) measures lost time from the gateways' state. Time for which the tap was behind can excuse the operator, and never accuses it.

| Measure | Before | Now |
|---|---|---|
| A gateway is dead | 2 s since its last message | 2 s of the tap's heartbeats, all spent waiting for a message |
| Unserved time | Heartbeats in which a request was refused | The state, read at each heartbeat and at each message |
| Time without seeds | Every connected gateway says so | Any of the link's gateways says so, is silent or is absent |
| A draw is late | Two epochs since this session saw one | The replicas' counts, with a saved end |

Reading the state only at heartbeats would not do. Their times can be predicted, so a gateway could be down between them for nothing, or collect an excuse for being down only across them.

## Idle work behind clients' text

| Option | Judgement |
|---|---|
| Excuse the time for which a frame waits for the quota | The operator can fill its own quota, and could then train with everything |
| Tell the gateway the quota, so that text waits there | A new message, and one large frame would still wait at the tap. Frames also wait for the replicas and for the limit on their rate |
| **A second connection to each gateway** | Chosen. A gateway of the last release takes it for any other, so it needs no level |

It also removed the cases in which the tap subtracted seeds from a connection's load, and a filler record that kept a seed from showing an answer's length.

**The price** is one more connection for each tap and gateway, if a capacity is declared. That has its own limit on frames, so the operator can put twice as many records into a lane. We did not share the limit: a busy link takes 250 of its 300 frames a second, and a site with GPUs can need 100 for idle work.

## A schedule on a busy tap

One tap had 15% of a core, and was offered 900 streams a second. The claim tolerates stalls in about 3% of the streams' ticks. Each row is one run, on a shared virtual machine.

| | Stalls | The claim | Answers within their clients' 20 s |
|---|---|---|---|
| Only excuse the stalls | 3.4% | Unconfirmed | About 9,000 |
| Also put off making up for skipped ticks | 3.4% | Unconfirmed | 7,900 |
| **Also leave out every second tick while frames are read late** | 0.6% | Holds | 6,700 |

We first guessed that the bursts of ticks after a skip caused the stalls. They did not: the text was in the tap's socket. A tick that is left out is counted as one stall of the whole link, like one that is skipped. The price is that an overloaded tap's streams are slower still.

## Full disks

[We had refused an excuse](bugs/waiting-seal-gave-findings-of-training.md), since any trainer could say that its vaults are full. What we missed is that a trainer already has such an excuse: it can switch off every tap. That costs it all service and the gap budget, and never passes. So an excuse that costs the same gives it nothing new.

These were weighed on paper.

| Option | Judgement |
|---|---|
| A file that holds room for idle work | Up to 1 GiB on every vault, and whatever filled the disk takes each part that is freed |
| Excuse the shortest of the links' unserved times | Two links could take turns to be down, and the site would serve throughout |
| Count time as unserved only if no request of that time got output | A gateway says that it is full, and recovers for a moment whenever a request comes |
| **Admit nothing in unserved time, and excuse only what no order of turns can explain** | Chosen |

**The price.** With a declared capacity, a link whose vaults are wholly full answers 503, where it answered 429. A tap of the last release counts unserved time by refusals, so an accomplice can raise it on a link that still serves. Until every tap is upgraded, such a cheat gets findings on its gap budget and an unconfirmed claim, in place of findings of training.
