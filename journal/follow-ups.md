# Follow-up draws

## The problem

A cheat on 1% of one link of 64 meets a routine sample in 37% of hours. After a failure the office could draw nothing more, and the vaults had pruned the rest of that hour. Its only lever was an amendment, which the suspect must sign.

## The design

Each draw fixes a reserve for each link. An order names one, a later seal includes the order, and its samples are further challenges of that seal's epoch. So deadlines, reveals, votes, archives and `explain` did not change.

| Question | Chosen | The others |
|---|---|---|
| Which samples? | From the epoch's own seed, under the link's name | With a free scope, 1,000 samples open a given request of a link's five minutes 4.2% of the time, by a model. If the scope fed the draw's keys, the office and a checker could try scopes |
| How long is text held? | In epochs. The seal of `f` may name what the permit of `f − 1` has not freed | A time races with pruning. Holding longer after a failure lets one mismatch fill the vaults |
| How large is a reserve? | 100 times the density, rounded down, and at most 128 | With no cap it is 390 on 64 links, but 25 times the epoch's samples on four. A cap of `samples` would leave a small site 192 an hour, which catch 85% |
| Which density? | That of the declared volume, or with none the epoch's own | The epoch's own rises at night, when there are fewest users to hide among |
| What do taps, vaults and checkers fetch? | Only the new seal. An order repeats the old draw's proofs and the link's totals, in under 500 bytes | Twelve old seals and draws would need a new call through the relay. Endorsers and bundles do check against the old seals |
| What if the proposer leaves an order out? | Replicas refuse its seal, if the order came before the epoch was due | The last proposer goes first, so one liar could shield the operator for good. If every order were owed, the office could hold up a seal by trickling them |
| What is the quota? | Reserves in a seal | A quota of samples needs a rule for a reserve that an amendment has made too large |
| Two offices? | An order's key names only its reserve | |

Any violation makes the office order, even a follow-up's, so it stays on a link until that is clean. It does not order for a challenge that is only overdue or not replayable: more samples would slow an audit that is behind.

## Checks

| Hours of 64 links, with the product's own draw | Caught |
|---|---|
| Routine samples | 750 of 2,000 |
| Twelve reserves | 2,000 |
| Only their samples by request | 1,999 |

On 29 real processes, with 1% of one link's answers from another model, 14 epochs of 8 samples found nothing. Follow-ups then gave 16 mismatches. In a second run the office followed up by itself. The two links of the cheating gateway had 50 in 4,383 follow-ups, and an honest one none in 1,536. No request was refused.

Vaults that prune one epoch too soon miss reveals in `TestTheOldestHeldEpochOpensWithSharedChunksAndWipedVaults`. Shared text needed no new rule, since its floor follows the oldest epoch that can be opened.

## Wrong guesses

- **The office can take each old draw from its bundle.** On an overloaded machine with epochs of 3 s, twelve bundles took 1.4 to 5.6 s, and the oldest epochs expired meanwhile. Replicas now send a held epoch's draw with its seal, and the orders go in one call. Under half that load, the command took 0.1 to 0.2 s.
- **Only pruning must follow the hold.** So must a retired vault's stay, the taps' notes of what is stored, and the advice on when a checker may stop an old engine. Copying and erasing failed samples must not.
- **Any quota is harmless, since the deadline stretches.** In that run, with 3,000 follow-ups in three epochs, two taps refused requests for a while. A deployment's quota now has the same ceiling as its samples, and so has a rehearsal's default.

## Five-minute epochs

They are now a deployment's default, with the same samples an hour. Holding twelve takes about the disk that one epoch of an hour did. At first that [multiplied the budgets](bugs/short-epochs-multiply-budgets.md) for gaps and restarts.

## Left open

- Vaults hold all the text, though after the draw they could keep only the reserves.
- A bundle cannot show that no earlier seal opened its reserves. Opening one again would reveal nothing new.
