# Retiring a node, and refusing unsafe amendments

**The problem.** An amendment that left a node out cut its key off at once, as if it were stolen. But a link counts as declared until the stated epoch. An independent check of `ef129ae` retired a tap with no fault,
and got a `tap-silent` that nothing could explain, a `gaps-over-budget`, and an `unconfirmed` standing for life. The tap was never told, and ran on. Reading the code showed more of the same class:

- Checkers stopped probing a retired link at once, while the replicas still held it to its terms.
- A tap read its gateways only when it opened a lane, so replacing them all left its link with none.
- Nobody read a retired vault. One amendment could retire only one, but four could be enacted in a second.
- One amendment could move every vault, put a replaced key back, or give a name another role.
- Taps let in a larger volume as soon as it was agreed, which would dilute the draws that were still made under the old one.

## How long a retired node stays

These were weighed on paper. Only the last was built.

| Option | What goes wrong |
|---|---|
| Cut it off at once, and end its link's duty then too | Coverage is judged by epoch, and an amendment has no place within one. Streams under way are cut, and a vault's shards are gone before they are rebuilt |
| A second amendment to say that it has left | Two ceremonies for one change, and a key that stays good if the second is forgotten |
| A vault leaves when its peers say that they have caught up | Its peers need a rule for when to refuse its key in any case |
| **It leaves at a point in the audit's progress** | Chosen |

A tap or gateway stops when the stated epoch begins, and is admitted through that epoch to finish its answers. A vault stays until the last epoch in which one of its exchanges could end is settled.
All nodes work that out from the accord and two numbers, so nothing new is stored or signed. The numbers come from two replicas of a majority, or one liar could make a tap exit.

**A node that does not know those numbers admits no retired key.** Our first plan used the node's last known epoch, which is 1 after a restart. Every restart would have let in every key that was ever retired.

**A node that was away must still be told.** So a retired key can always connect, and can ask for the ledger's status and the amendments, but nothing else. A replaced key gets nothing, at once, as before.
Retiring is therefore not the way to deal with a stolen key. The exit status is 3 and not 0, because a supervisor restarts a node that SIGTERM ended with 0.

**A tap that is dead when its link is retired** has a true `tap-silent`. Having readers excuse it would also excuse a gap in which one checker saw a bypass. So the replicas explain it with `tap-retired`,
on the same conditions as `tap-returned`. Its time still counts as unrecorded, and against the budget.

## A series of amendments

| Option, on paper | What goes wrong |
|---|---|
| A least number of epochs between two changes of vaults | With epochs of an hour, replacing nine vaults takes a day or more, and time does not prove that the last one came up |
| The ledger asks the vaults | It cannot reach them, and must not (P8) |
| **Each party asks its own nodes before it signs** | Chosen |

`propose` wants the stored data to bear one more loss afterwards. `enact` wants a majority of replicas to remain, since a ledger with none cannot take the amendment that would mend it.
A node can still fail just after the check, and a stolen key cannot wait, so there is `--force`, and retiring vaults serve reads and repair. With four of nine vaults retired by force and their successors down, all 160 samples matched.
With reads from retiring vaults taken out, the same test missed all 160.

## The matrix

`test/amendments` crosses 26 kinds of amendment with 11 victims and four faults: dead, paused, unable to dial, and unreachable. Each fault begins before the amendment, and outlasts the deadline and the stated epoch.
That is 1,092 clusters on a fake clock, each about 10 s of one AMD EPYC core (`go test -timeout 0 ./test/amendments -run Across -matrix`).

We ran 18 of the kinds in full, 756 clusters, and the other eight only with one fault each: `rekey-vault`, `add-vault`, `retire-vault`, `add-gateway`, `change-gateways`, `loosen-policy` and both changes of models.
None lost an answer, or had a mismatch, a missed reveal or a finding of concealment. Seven failed at first, and in each we changed the test and not the system:

| Cases | What happened | What changed |
|---|---|---|
| 4 | One of two taps was retired while the other was out, and `reveals-overdue` followed | The test expects that finding when no other tap is left |
| 2 | One replica was replaced while another was out, and `seal-overdue` followed | The test expects that finding if the amendment was forced, or if the other replica is one that the office reaches and its peers do not. The office's check cannot see that fault, so it lets the amendment through, and service stops until the fault is mended |
| 1 | The status called a moved vault down, because the test's own client was still dialling its old address | The test makes a new client after each amendment, as a command does |

Those eight kinds have since run in full, and all 336 clusters passed. `enact` now sees the second fault, so the test expects `seal-overdue` only if the amendment was forced. In the first, it lets the finding name the vaults only if the tap ran, and they could not reach it.

## Limits

- When the only tap is unreachable from the vaults, `reveals-overdue` names the vaults. In one run it named the replicas too, because a fraction of a second spent recording was enough to pass the deadline.
- Epochs that end early, or that a later amendment shortens, shorten a retired vault's stay. Repair has normally rebuilt its shards long before.
- With epochs shorter than `--drain`, a retired tap's last answers can be cut when the stated epoch is sealed.
- Only the shortest times are refused, and only in an amendment. Both parties can still agree to more samples than their vaults can open in time.
  On the fake clock, a `silence` of 200 ms ended nine lanes of healthy taps in about 10 s, and an `overdue` of 1 ms gave five findings of `seal-overdue`.
  On four busy cores, real processes with a deadline of 50 ms could not list their epochs within 30 s. The limits are judgements from the nodes' timers, and not measured thresholds.
- A gateway or vault that restarts admits no retiring tap until some other tap answers. So if one amendment retires every tap, start a new one at once, or such a restart stops the old links.
