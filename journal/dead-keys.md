# What may a dead key still do?

## The problem

An independent test found nine ways in which a replaced or withdrawn key did lasting harm. [The table of signers](signers.md) said which keys *verify*. Whether a key may *act now* was answered in seven places: a task that cut keys off once a second, a test for leases, one for standbys, two for statements, one for orders, and the retirements. Each knew some of the ways in which a key dies.

## One function

`wire.LiveKeys.Check` knows all three: replaced, withdrawn and retired. A key is replaced as soon as the amendment is known, whatever its epoch. Each call and each dial asks it through `Self.CheckKey`, and each new statement through `evidence.CheckSigner`. A role supplies only its knowledge of withdrawals: a replica's store, or the list that a gateway or a vault keeps.

A replica asks twice. It may learn of the withdrawal while it catches up for that very call, so it asks again in the state from which it would answer.

The test takes every method from the compiled `.proto` files, so a new call is covered without anybody adding it.

**A wrong guess.** We took it that a withdrawn key needs no call but those for the status. But every write is sent twice, so a checker that withdraws its own key was refused its second pass, and was told that it had failed. So `Save` is open to dead keys, and takes only that one statement from them.

## How the site hears of a withdrawal

| Option | Why not alone |
|---|---|
| Taps pass it inward, like amendments | The stolen box may be the only tap. And sealed taps of the last release pass nothing |
| In the status that gateways and vaults follow | They stay with a tap whose draws keep coming, so a thief who invents draws would keep them from every other |
| The command tells the site | The operator's key may be kept alone, away from the site. Nodes that are down, or are restored, would never know |
| In the office's bulletin | It needs no change in the tap, but the office could keep it back |
| A tap's unsigned word | One stolen box could then shut out every other link |

So there is one call, which returns signed withdrawals. Taps answer it from what a majority of the replicas says, and gateways and vaults from their disks. The command sends one with it. Each node asks before it first works with a tap, and then asks peers at random. The call needs no level: a node of the last release refuses it, and nothing waits for it.

Only taps' withdrawals go inward. A checker's would tell the operator which of its clients is about to fall silent.

**A slip.** A vault first asked before it listened, and on its shared connections. Vaults that started together then missed each other's first inventories, and `status` said `ok` where data might have been gone. Repair guesses at such a loss only if the emptied vaults see each other refilling. A vault now listens first, and asks on connections of its own. By reading, the guess is still missed if one emptied vault ends its first round before another starts.

**What is left.** If the only tap is stolen, and the command is run where there is no gateway's or vault's key, the site does not hear. The command says so, and prints what to run.

## A withdrawn replica

It is let in again while the others are no majority.

| Option | Result |
|---|---|
| Never let it in | One withdrawal and one lost key, or two withdrawals, leave no majority to certify the amendment that mends them. Only a successor accord would help |
| Only for an amendment that both parties have signed | Proposing and enacting one both read the ledger first, which needs that majority |
| Only after 6 s without a majority | Built and dropped. A replica on an empty disk needs all the others to catch up, so each refill stopped the cluster for those seconds, and the key was let in all the same |
| Only for deciding, and without the cases and the probes (chosen) | It counts as the one replica that may lie, so no promise rests on what it holds |

We first also refused it the chapters of old epochs, which have their probe reports. It then could not catch up, and nothing was sealed.

Offices and checkers still write to it. They could ask the other replicas whom those have cut off, but so must each command before it saves anything, and they would have to write to it again whenever it is needed. That is not built.

## Records of a withdrawn key

A miss must not convict if the key was withdrawn before the seal, and must if that came after the draw. So everybody must agree, for ever, on which came first. A withdrawal has no date, and each replica saves facts in its own order.

| Option | Why not |
|---|---|
| Leave such a lane out of the draw | A cheat could then erase its mismatches, and the clients' receipts would be of records that nobody audits |
| An epoch in the withdrawal | The operator signs it, and could date it back |
| A mark in the seal's entry | It changes the root, which taps and clients compute. That takes a visit to every sealed box |
| A second kind of lapse | Each replica would go by its own order of saving, which a refill does not keep |
| A mark in the replicas' reports (chosen) | They are signed before the seal, travel in every bundle, and are no part of the root. Two are needed, so that one liar can excuse nothing |

The vote is the existing `not-replayable`, so every reader already counts it rightly. Replicas take that vote on a missed reveal without the usual wait, once the ledger has any withdrawal. Two checkers must still agree.

## Lanes that were never opened

This is open. A gateway takes any lane that a tap names, and vaults prune a lane only once a seal has it. So what a thief stores before the withdrawal can stay for ever. None of these was built.

| Option | Why not yet |
|---|---|
| The tap shows the gateway its lane's vouchers | It is the right fix, and small. But a gateway can demand them only at a new tap level, since a thief would pass for an old tap |
| Vaults prune a lane that no seal has named for some epochs | A vault applies seals as they are settled, which can be a day late, and cannot tell whether one was made before or after a write. A wrong guess prunes true answers, and convicts the operator |
| Vaults prune the lanes above the one that the tap now names | The tap may reach that number later, so it must be a single deletion, and not a watermark. The store has no such operation |
| Gateways refuse a number that is far ahead | A crash loop may rightly open hundreds between two seals, and a thief needs only to stay within that |
