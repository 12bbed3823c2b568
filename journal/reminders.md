# Reminders

## The problem

Four roles noticed old copies of the replicas' disks, each in its own way. The office sent its seal, and kept a file for having seen none. Checkers sent a seal and a bare "settled", of which two were believed. Taps sent a bare size of a lane. Vaults showed a tap's permit, and then a seal.

Every bare word was a way to stop everybody: [one ended the accord](bugs/taps-word-ends-the-accord.md), and [one stopped every link](bugs/far-permit-stops-every-link.md). And nothing proved an amendment, or made the replicas [wait for the vaults](bugs/old-copies-known-only-to-vaults.md).

## Options

| Option | Outcome |
|---|---|
| Believe a permit only with a cosigned seal of its epoch | Not built. One tap could still call a published epoch settled, stop its deadline and have it pruned |
| Hand out the certificates of amendments and of reveals | Not built. A liar can gather one and hide it, so each kind needs its own proof that honest replicas had cosigned. The tap would also have to link `evidence` |
| Drop the vaults' route | It reopens three fixed bugs |
| **Milestones** | Chosen |

A replica signs a milestone: the last seal's root, the last settled epoch, and the accord's version. It signs only what a majority has saved, so a liar has nothing to hide. A majority's milestones are a reminder, of about 500 bytes, and certify all three things at once. They need not be equal, since replicas pass through different states. A reminder proves the least of them, and stops the replicas only if it contradicts them in each.

The milestone is the answer to a reminder. So a node renews its reminder only from a history that contains the old one, which the checkers used to see to separately. `quorum.Memory` is the one file and the one loop of every role. A cosigned seal still counts, since the office saves one before it draws, and so does the root in a user's proof.

The console takes proofs, and not bare seals. A proof also needs the signatures of a tap and the office. With bare seals, whoever found a majority's retired keys could end the accord from outside.

## Naming the founders

**[Origins](bookmarks.md#second-geneses) have since replaced these lists.**

Before the first seal, a [second genesis on every replica](bugs/second-genesis-loses-records.md) contradicted no reminder.

| Option | Outcome |
|---|---|
| A hash of the founders' ids | Not built. A liar can give each replica another id, so honest hashes would differ |
| Each signer's own id, which only it compares | Not built. With two new geneses and two empty disks, as few as one replica would stop |
| **The list of ids** | Chosen |

Honest lists of one history always share an id. So a reminder is of another history if two of its milestones share none with the replica's own list. Three things keep that true. A replica that has only one disk's word for the founders adds the geneses that it sees. A list that a liar has swollen beyond 63 ids may have lost the true ones, so it counts as none. And disks of data format 3 share one fixed id.

A tap passes on a vault's reminder of another founding. Our first version failed when only one vault remembered: the emptied vaults had taken the new history's reminder, and the tap swapped between the two without sending the old one. It now gives up its own only if a majority has accepted that.

What remains:

- New geneses have heard of no node, so they wait for none, and may serve until the first reminder comes. If a node with an empty disk saves the new founders meanwhile, it later stops the original disks too.
- A replica that lies can hide the loss of all disks, by using one id in both foundings or by swelling the lists.

## Waiting for the vaults

After a cold start, no replica proposes or cosigns a seal until taps have named [a majority of the vaults](bugs/cold-start-needs-seven-vaults.md), or seven. A tap names those that showed it no more than it knows itself, after it got the replica's nonce. Nothing is served without those vaults, so the operator gains only a day with no service and no seal. Amendments do not wait, since one may be needed to replace lost vaults.

Only vaults that were ever heard are awaited, so a new cluster starts without them. Outside witnesses are not asked. A long wait gives `seal-overdue`, and the replicas name the silent vaults in their logs and at `/readyz`.

A wrong guess: we expected the tap's lane to need a stop too. But no root is in doubt there, and stopping brings back no record.

## Whose word can halt whom

We went through the calls that each role serves, and the answers that it acts on. Rows without a link were read, and not attacked anew.

| From | To | Message | Could one node halt others? |
|---|---|---|---|
| tap | replica | `Remind` | [It could](bugs/taps-word-ends-the-accord.md). Falsely naming vaults only ends a wait |
| tap | replica | Appends, claims | No. A fork lowers only its lane, and each tap has a share of the lanes. It can fill the disks, as the limits say |
| tap | replica | `Submit`, `StandBy` | It can hold a deadline back, but not the reveals. It can post a false opening, since taps are trusted with those |
| tap | vault, and on to taps | Permits, `Prunable` | [It could](bugs/far-permit-stops-every-link.md) |
| tap | vault | `Status`, `Seal`, `Revealed`, `Open` | [It could](bugs/tap-misleads-the-vaults.md) |
| tap | vault | `Stored` | It names only its own lanes. It can raise a false alarm of lost data there |
| tap | vault, gateway | Progress in `Status` | [It could](bugs/tap-ends-a-retirement-early.md) |
| tap | vault | `Judged` | No, but it can make a vault drop a kept sample, or keep one that matched. Asking for two taps would keep users' text for as long as one of two is down |
| tap | gateway | Requests | It can use up a gateway's capacity, as any client can |
| vault | tap | `Stored` | Only with a majority's signatures |
| vault | tap | `Revealed`, `Open` | No. Giving up counts only after all vaults were silent for a deadline, and openings are checked |
| vault | gateway, vault | Confirmations, shards, statuses | A write needs seven of nine, and others take over a quiet vault's share of a draw. The operator's nodes otherwise trust each other |
| gateway | tap | Frames | Only the links that use it |
| checker | replica | `Remind` | No. Two checkers' bare word could, and no longer counts |
| checker | replica | Votes, probes, half a draw | No. Each is verified or needs a second |
| checker | tap | Attestations | Decided with [attestation](attestation.md) |
| replayer | checker | Results | Only its own checker |
| office | replica | `Remind`, amendments, notes | No. They need a majority's or the operator's signature, or are bounded. Its silence does stop the draws |
| witness | office | A conflict | No. It is reported |
| replica | any | Progress, refusals, fences, amendments, "history is lost" | No. Each needs two, or a majority |
| replica | replica | Notes of cold starts, fences | No. Each needs two. It can keep a crashed one from catching up, as the limits say |
| user | console | Complaints, proofs | Only with a tap's signature, which ends that lane, or a majority's |
