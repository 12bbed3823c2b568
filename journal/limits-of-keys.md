# Which other limits of keys and privacy can be removed?

Five were looked at together with [dead keys](dead-keys.md). One got a guard. For the other four nothing was built or measured, and these are only the reasons.

## Terms that are not in force yet

`Own()` and `Latest()` give an accord's last terms, which may be pending: see [signers](signers.md#which-terms). A type for one version would forbid the mistake, but about 170 lines call those two, and nearly all rightly hold one version.

The mistake has one form: asking a node's whole accord. Fifteen lines did. One was wrong: a gateway stopped reporting a failed idle worker as soon as a pending amendment dropped the accounting for compute. `TestNobodyTakesPendingTermsForThoseInForce` now refuses that form, except in files that give a reason. It does not see an accord that is first put in a variable.

## A tap's parsers share a process with its key

A second process could hold the key. But the first decides what is committed, so whoever took it over could have any record signed. Those false records are what convicts the operator, and a [withdrawal](dead-keys.md#records-of-a-withdrawn-key) treats both thefts alike. The gain is that the key would not leave the box, and the price is a round trip for each release.

To protect the records too, the parsers must be the ones that move out. Every request and every piece of text would then cross between two processes, in the loop that sets the tap's speed. That is a new design of the tap, and remains a known issue.

## Signals to whoever watches a tap's traffic

Padded batches at a fixed pace would hide when and how much a tap commits. Every answer would wait for the next batch, at each frame. A batch must be as large as the busiest moment needs, to each replica and at all times, or its overflow is the signal. An onlooker could also still watch the traffic to the clients. It would be a new term of the accord, like [the release schedule](../docs/inspect/signalling.md), and not a repair.

## Users who share an API key and a `user`

Their requests differ in nothing, so no rule can give one of them a cache and keep it from the other.

| Option | Why not |
|---|---|
| Report no `cached_tokens` | The time to the first token says the same |
| With no `cache_salt`, give no cache to a repeated prompt | The guesser computes the answer too, and sends the conversation's next turn |
| Cache only with a `cache_salt` | It ends the guesses at a whole prompt. But few clients send one, so each turn of nearly every conversation would be read again in full. And those who share a salt can still read each other |

## Checkers can read the cases and the orders

The copies that checkers keep could be encrypted to the office. But a checker must read a case to give its opinion, and the operator reads every case too. An order is in the next seal, which all can read, and its samples were fixed by the earlier draw. The notes, which are the office's secret, are encrypted already. So that would hide nothing, and a checker could no longer give a copy back while the office is down.
