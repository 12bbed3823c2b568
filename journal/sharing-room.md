# Sharing out the room

## The problem

An independent test under stress stopped every link of a site with one connection and no key. Its prompts of 800 KB got 401, but the vaults had kept them by then, for an hour. The replicas had the same weakness: one ration for a whole link, which counted no answers, and which an absent office never renewed. Nothing said whose bytes a store held.

## The rule

These were compared on paper, and the last was built.

| Option | What goes wrong |
|---|---|
| A fixed quota for each key | It needs a number that only people know. It refuses a site's one big customer while the disks are empty |
| An equal share for each link and epoch | Traffic is uneven, so with 64 links a busy one is refused at a 64th of the room |
| Refuse whoever has the largest part of a link's traffic, once the store is nearly full | The only customer of a quiet link has all of that link's traffic |
| **Nobody may hold more than a few times what it leaves free** | Switches share their packet buffers so. It needs no setting, and no talk between gateways, since all see the same free space shrink |

A key may hold four times the free space, and a group sixteen. With a factor of one, a site behind a proxy that sends a single key could use only half of its disks. With four it can use 80%. The group's factor is what stops made-up keys, and leaves room for three greedy keys beside ordinary ones.

Charges are kept in a count-min sketch of 64 KiB, so made-up keys cost no memory. They are not tied to epochs, but shrink by a fixed part whenever the store frees one. That is wrong for a client that has just stopped, and does no harm, since free space has then grown too.

## Who applies it

The first plan was one place, the tap, for both stores. It is right for the replicas, of which only taps hear. It is wrong for the vaults:

- A tap sees an agent's 270 KB, of which the vaults store 4%. It would refuse agents first, who cost least.
- The vaults' figure is the operator's word. A tap that refused by it would give the operator a new way to signal, and a refusal that looks like the tap's own. A gateway's refusal is already recorded, counted, and released on the schedule.

So gateways apply the rule to the vaults. They do not know addresses, and their group is the link. A customer with many valid keys can therefore crowd out its own link, and no other.

## Prompts that get no output

Made-up keys on a real engine get 401. Behind a balancer they reach every link, so the group's share would refuse everybody. Such prompts must take no room at all.

| Option | What goes wrong |
|---|---|
| Delete a prompt once its record shows no output | A prompt under 64 KiB is compressed together with other clients', so the stranger need only send 60 KB. For longer ones, vaults delete only whole files, and take a missing segment for a loss: repair, the taps' extents and the scrub would each need tombstones. A mistake there loses confirmed text |
| Store every prompt only once its answer begins | Every first token waits for another write, and each short prompt needs a segment of its own |
| **Store first, until the waste is over an allowance. Then store late for keys that have no credit** | Chosen. Nothing is ever deleted early, and the vaults' format is unchanged |

A late prompt takes the path of a large one: its answer is kept out of frames until the vaults have it. A key earns eight bytes of credit for each that is answered. A single flag, for whether its last request was answered, would have sent a busy customer the slow way throughout an overload.

## What it costs

A loop over the accounting alone, three runs on one core of a busy machine:

| For each request | Time | Allocations |
|---|---|---|
| In a tap, if it cannot exceed the ordinary size | 6 to 7 ns | 0 |
| In a tap, otherwise | 65 to 69 ns | 0 |
| In a gateway | 710 to 780 ns | 3, all to find the key among the headers |

## Wrong guesses

- **The vaults' latest figure would do.** It is up to half a second old. On vaults of 16 MB, a client that sent 10 MB a second overshot its 10.2 MB to 12.1, and another customer was refused. A gateway now subtracts its last two ticks' charges.
- **An address's share should bind all its requests.** Behind a balancer all clients have one address, and most set no `max_tokens`. One client's long answers would have had them all refused. A request with a short prompt now answers only for its own key.

## Tests that were changed

`TestNearlyFullVaultsFinishStreamsAndAdmitAgainOncePruned` filled the vaults with one client's prompts, which is now refused. It fills the rest with the open stream's text. Its checks are the same.

`TestReplicasThatStartedApartMakeRoomTogether` sent ten prompts of 8 MB under one key, which may now hold only nine. They have ten keys.
