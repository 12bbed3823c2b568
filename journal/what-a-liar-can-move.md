# Why the promise about one liar changed

P9 used to say that one lying replica cannot "change a root, a verdict or a count, or frame the operator". We defended those words through five rounds of attack
([lying-replica](lying-replica.md), [attacking-as-a-replica](attacking-as-a-replica.md), [saved-evidence](saved-evidence.md), [counts](counts.md), [findings-signed-twice](findings-signed-twice.md)), and each round found more.
After the last, ten soaks with 1,804 faults still had six violations, all with a liar: it chose the length in four true findings of a late seal, and had two findings replaced by another version.

## The mistake

We took those for holes, and looked for the next layer. But "a count" covered two kinds of thing.

- **Evidence** is signed by somebody else: a tap's head, a checker's vote, a majority's root. A replica can only pass it on or withhold it, and an honest replica in every overlap of majorities cures withholding.
- **A duration or a date** is a measurement. Each replica has its own, and honest ones differ. A rule that combines three reports must accept a liar's if it lies between the other two, since an honest replica could have said the same.

No protocol removes the second, and Byzantine consensus would only agree on which value was picked. In the same way a liar can be slow, which nobody can tell from a slow machine, and can decide a close call,
such as whether an opening came just before its deadline or just after.

## The options

| Option | Result |
|---|---|
| Keep the words, and add defences | They cannot be met, by the argument above. The layers so far take 1,278 lines only to get findings made and agreed |
| Byzantine consensus in place of Raft | A review's trial of CometBFT lost up to 2.4 s to one dead node, and the liar still chooses within the honest range |
| Drop the promise for anything but evidence | True, but it lets a liar have an honest operator blamed for any delay |
| **Promise that evidence cannot change, and that blame stays within what an honest replica measured** | The strongest that any design allows |

The [new words](../docs/internals/promises.md) also say what the old ones left to the small print: the promise is for a liar with no other fault beside it, and a liar can stop one link as well as everything.

## What the change does not excuse

New words fix nothing. A liar that leads Raft can still hold up a tap's claim to a lane, or a draw, and the delay is reported against the tap. We count that as a breach of the clause on blame, and
[the threat model](../docs/inspect/threat-model.md#a-lying-replica) lists it as one. The cure is to charge a party only for time in which two replicas say that the next move was its own, which [came later](facts.md).

P7 grew at the same time. It now names amendments among the things that never accuse an honest operator, because three amendments that the guide allowed did just that.
