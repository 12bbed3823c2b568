# Stating moves and retirements outright

**The problem.** Amendments, keys, moves and retirements bred 59 of the first 355 bugs, by a model-labelled count. A node's status depends on the latest terms, the terms in force and the audit's progress, and a moved node infers from its machine's addresses whether it is on its old host. A review of the code proposed four steps. The released guide's commands had to keep working.

| Step | Taken? | Why |
|---|---|---|
| `Accord` does not embed `Terms` | Yes | `a.Policy` silently meant terms that might begin in 90 days. A caller now names an epoch, or says `Latest` |
| An amendment applies two seals after it is enacted | No | The guide promises that others refuse a replaced key at once, and a thief would keep it for two epochs. Also, some amendments are what makes the next seal possible: after a cold start, nothing is sealed [until lost vaults are replaced](reminders.md#waiting-for-the-vaults). Exempting keys and addresses would keep every present path, and add one |
| `draining` is a state in the terms, and replicas refuse to remove a node before it has drained | No | The guide says to remove a node and leave it running, which would be refused. A node whose host is lost never drains. The replicas cannot reach a vault, so they would still judge it by the audit's progress. [Two amendments lost before](retirement.md), for other reasons |
| A new host needs a new key | No | The guide says only to change the address, which would be refused. Moving a checker would need new keys on all its replayers. Accords that already hold such moves must open, and their old hosts must go on refusing to start, so the 68 lines of `core/daemon/moved.go` would stay |

The last three were weighed on paper. A party can have the fourth today, by changing the key with the address.

## What was done instead

- **Retirement rests on signatures.** Gateways and vaults take progress [only from a majority's milestones](bugs/tap-ends-a-retirement-early.md).
- **A replica asks whether a peer has its version of the accord.** It used to infer that from the age of the peer's last reply, with a map of times in `core/rpc`. Once the accord has an amendment, asking costs one health check a second for each peer, on a connection that is open anyway.
- **A replayer [asks the replicas](bugs/nobody-calls-a-stranded-node.md) where its checker went,** so a flag goes.
- **The tap links only its own way of following amendments.** One function had branches for five other roles, which are now in `internal/ledger/follow.go`. That shortens what an auditor of the tap reads, but not the product.

## What stays, and why

- **Amendments travel in three ways:** a call to a replica, an exchange that accepts any key, and packets ahead of a stream's messages. The second could replace the first, but at a handshake for each fetch, and a tap that goes over its 16 connections loses its oldest, which may carry its lane.
- **`progress.toml`** could become the [reminder](reminders.md), which holds the same numbers. But released files have no signatures, so a node that was upgraded during its only tap's retirement would [refuse that tap](bugs/restart-admits-no-retiring-tap.md).
- **A tap's file `lane`** stays beside its reminder, since no majority signs a lane's size. It is one node's word, and so gives a finding where a reminder stops the replicas.
- **About 500 lines of `core/` are out of the tap's reach,** by a walk of the references from its `main`. They are some 70 declarations, mostly small methods that need their type's private fields, or are one half of a pair such as masking and unmasking. So the tap cannot get near 20,000 lines by unlinking. It would have to lose features.
