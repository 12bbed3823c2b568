# New weights under the same name

**The problem.** A new user changed a model's weights and kept its name, with every new engine already running. Clients got 404 for nine epochs, the probes failed, and the honest
operator turned amber. Under a real policy that would have been one to two hours, every week.

The cause was one rule: a checker judged an answer by the terms of the epoch in which it was drawn. A tap cannot know that epoch when it admits a request, so it served only names that meant
the same profile in every epoch ahead. Three more rules followed from that: a long notice before a profile could go, no early seals during that notice, and a gateway that refused the model meanwhile.

## The options

These were weighed on paper. Only the last was built.

| Option | What goes wrong |
|---|---|
| Declare both profiles for a while, and let the gateway choose | Each answer carries a bit of the operator's choice. A second amendment must end it, and the operator need never propose that |
| Commit the terms' version in every record | A new field in the hashed format and in four verifiers, which says nothing that the profile's digest does not |
| Checkers accept the old profile for a fixed number of epochs | That number must cover `max_age`, early seals and a tap's lag. If it is ever too small, an honest operator is accused |
| Taps keep the old profile until the new is attested | The operator proposes a profile that nobody can attest, and keeps the old weights for ever |
| **The tap names the profile, and checkers accept any that the name has had** | Chosen |

A tap already refused to record an answer that named another profile than it expected. So the checker's rule protected nothing that the trusted tap did not, and it could be relaxed.
The profile is fixed at admission and hashed before any draw, so the operator never chooses. A profile still cannot be declared after it was used. All four rules went.

The tap changes over when it verifies the seal before the stated epoch. A lying replica could hold seals back, but a running tap then stops within two epochs and `overdue`.
A restarted tap would have believed an old seal, so it first waits for the one that a majority calls published. A liar, a second replica cut off and a restart every few epochs together defeated that. A tap now [asks a majority which epoch is open](bugs/liar-keeps-withdrawn-weights.md).

Gateways keep one pool of servers for each profile that a tap may ask for, and the known answers sort the servers into the pools. Replayers do the same. So nobody needs to know when a tap changes over, and no node restarts.

**Aliases needed no mechanism.** Once engines are found by profile, two names with one profile just work, and no format changed. The price is that an alias does not follow its model by itself.
We left that so, because a dated name must *not* follow. `propose` says when a name stays behind.

**A gateway that lacks a model** says so in each message, and the tap passes it over. If all of them lack it, the tap asks one anyway, so that the rules on who is to blame for a refusal stay in one place.

## What we got wrong

We first let a new profile apply from the epoch after the open one. In the first test that epoch began 0.7 s after the amendment, before the checkers had attested, and 14 of 310 requests got 503.
`propose` and `enact` now leave at least 10 s. That is their rule and not the ledger's, since no evidence rests on it.

## What it does now

| | Requests | Failed | Standing |
|---|---|---|---|
| Fake clock, with streams that last four epochs: `go test ./test/amendments -run NewWeights` | over 300 | 0 | compliant |
| llama-server, from the test model to its quantised copy, by [the guide's commands](../docs/operate/models.md), on two AMD EPYC cores | 474 | 0 | compliant |

Each request to a gateway is 32 bytes longer. A tap that restarts under an accord whose models have ever changed waits about a second for a seal.
