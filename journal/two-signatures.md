# Why a new key and a successor still need both parties

**The problem.** Every amendment, and every successor after [a loss](lost-majority.md), needs the operator's signature and the office's. So either of them, by refusing or by losing its key, keeps every stolen key in force and blocks any successor. Two remedies were proposed. Neither was built: what follows is argued from the design, and not measured.

## A node's own party switches it to a next key

Each node's entry would name a second key, kept offline. A statement under that key alone would make it the node's key. What that gains depends on the role.

| Stolen key | What the thief can do while nobody signs | What a next key would change |
|---|---|---|
| A tap's | Stop that link, and sign for it | It ends the seal on the box. The office trusts a tap because its key exists only inside. A next key that is kept inside is stolen with the first. One that is kept outside lets its keeper become the tap, with any code, and with nobody's consent |
| A replica's or a checker's | What one liar can: nothing to a root or a verdict | It restores the margin of one liar. For a checker that is half the job, since the thief also has the opening key, which all three share and none could switch alone |
| A gateway's or a vault's | Reach the taps and the vaults, from inside the operator's site | Nothing that the operator cannot do with its own firewall |
| The office's or the operator's | Make no amendment alone | The other party no longer decides whom it has an accord with |

So the remedy cannot be used for the key that matters most, and gains a margin for two roles. Against that gain stand two new powers for a single party.

- **Whoever steals a next key evicts the honest node.** Today a thief only shares a key. The honest checker goes on voting, and two different votes under one key are evidence. After a switch, the thief is the only holder, nothing contradicts it, and undoing that takes the very amendment that is being refused. The attack needs no access to a running machine.
- **Any node's party can void the others' proposals.** A switch changes which signatures are valid, so it must take a number among the amendments. That voids any proposal that is on its way, including the one that would replace that party. If each switch names a further key, one party can do so for ever. If it may switch only once, it is back in today's position after one theft.

The first does need a theft from a safe, which is harder than one from a host. But it applies to every accord at all times, whereas the gain comes only when a key is stolen *and* a principal will not or cannot sign.
An operator that will not replace a key which is known to be stolen has stopped submitting to the inspection. The office can say so without any signature of the operator's, and a switch would hide exactly that.
A principal that has merely lost its key must start a new accord anyway, since no model could ever be updated, and that replaces the stolen key too.

## A key is withdrawn, and not replaced

An independent check agreed with the above, but found that it skips a third remedy. It is built [for the operator](bugs/stolen-taps-key.md).

| Who withdraws | Result |
|---|---|
| A tap, with its own key | Safe, and useful. No key leaves the box, and a thief gains nothing, since it can already stop that link. Replicas would fence its lanes and open no more, which needs no number among the amendments. The link stays down until both parties sign. Clients would have to learn of it, or a forged receipt would still pass until it is looked up |
| The operator, for a tap (chosen) | As above, but it needs no way into a sealed box, and works if the box is gone. It is the operator whom that key can convict, and it could stop the link anyway. Any checker can pass the statement on, so the office cannot keep it back |
| A replica or a checker, with its own key (chosen later) | We first judged it worse, since the thief could remove an honest node. But that turns a liar into a node that is down, which is milder, and shows the theft. [It is built](bugs/either-party-keeps-a-stolen-key.md) |
| The office, for any node | Worse. One party could then stop every link |

## A successor with the same terms needs less

The proposal was the office and a majority of the replicas.

- **It would not overrule an operator that refuses.** A successor has a new identity, and gateways and vaults follow it only when the operator runs `loss resume` on its own hosts. Until then taps release nothing. So its refusal stops only its own service, and it could do that without being asked to sign.
- **It would not help one that has lost its key.** The successor would carry the same lost key, and could never be amended. A new accord is better, and is open to the parties today.
- **The replicas' word adds little.** A successor is needed when most of them have lost their disks, or their keys. It may replace those keys, so the office would be choosing the majority that confirms it.
- **It would let others erase the operator's record.** A loss voids the epochs after the one that the office names, and makes the receipts of the old accord uncheckable. Those are the operator's evidence that it complied. Nobody can prove that a disk is lost, so the operator's signature is its only protection.

Doing without the office is worse still. An operator with a mismatch on its way could then have the history dropped. And nobody would draw the successor's samples.

## What remains

With one key of a replica or a checker withdrawn, there is no margin for a second fault until both parties replace it. If a treaty wants a refusal overruled, the fitting change is a named arbiter as a third signer, with any two sufficing. That is a choice of whom to trust, which the parties have not made.
