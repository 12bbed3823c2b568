# Replayers' keys, and checkers that do not replay

## The problems

A review found two by reading. A replayer ran with a copy of its checker's key file, so whoever broke into any machine that ran an engine on hostile prompts could vote, and
decrypt every opening. And while the operator is honest, a checker that always votes "match" agrees with the others, and saves all its compute. Three checkers could
quietly become one, and nothing would show it.

We built one design for each. The others below were weighed on paper, and not measured.

## The replayers' key

Any number of replayers must be able to start at any time, with no amendment.

| Option | For | Against |
|---|---|---|
| One key for each checker's replayers, listed in the accord | It can be revoked by itself. | Every node knows the key, so every access table must leave it out. The ceremony gets three more public files. |
| A key for each replayer, certified by the checker | Each could be revoked by itself. | That needs a list of revoked keys, which is state, or expiry, which needs a clock. A checker has neither. |
| **A key derived from the checker's by HMAC** | Nothing changes in the accord. The checker computes the public half itself, and to every other node it is a stranger's key, refused in the handshake. | Revoking it means replacing the checker's key. |

We chose the last. Revoking takes one amendment, as it would under the first.

A replayer cannot call the replicas, so it asks its checker for amendments once a second, by the exchange that nodes already use when the ledger is silent. The cost is that a
checker which moves exits before it can say where to, and its replayers need the amended `accord.toml` by hand.

A stolen replayer key still gets that checker's jobs, which hold the sampled requests, and can answer them falsely. That makes one bad checker, which the other two outvote.

## The tag

A replay gives a trace: a hash of the engine's state that is in no opening. A tag is a MAC of the trace, the challenge and one checker's name, under the exchange's salt. The name stops
a checker from copying another's tag, and the salt stops the office from testing guesses at the text. The question was who compares tags, since only a checker that has replayed can.

| Option | Against |
|---|---|
| Each checker reads the others' votes, and signs a complaint about a wrong tag | It must keep every trace until the last vote comes, and a restart loses them. A checker that votes just before the epoch is frozen is never compared. It needs a new fact and a new call. |
| Each vote lists all three tags | Whoever votes last copies its own. |
| **Each vote has its own tag, and the hashes of the other two** | Every vote is 36 bytes longer. |

With the last, the comparison is a pure function of three votes, in any order. A checker stays without state, the ledger gets no further writes, and the evidence is in each bundle.
At 3,000 challenges, the votes of an epoch grow by 324 kB. Forging a 96-bit tag costs far more than the replay that it would save.

## Never naming an honest checker

A checker is named only if both others expect the same tag, so one liar cannot do it. That leaves the risk that honest traces differ.

- After a difference, engines may stop at different places. So only an opening that matches in whole has tags.
- Engines divide output into chunks differently, so the replay of a cut answer may run a few tokens past the cut. The adapter ends its trace where the committed metadata ends.
- That fails if there is no metadata, as there may not be after a first piece: the adapter then traces all that it sees. Also, an engine with slightly wrong weights matches one
  byte of metadata once in 256 tries, with another trace. So an opening with under 8 bytes of metadata has no tags.

Tags for complete answers alone would have been simpler. But a sample by byte opens only a prefix of a stream, so a checker could have skipped up to half of its work.

## What it does not catch

- A checker is named only on challenges on which all three vote. One that votes too late for that is reported as absent. Two votes whose tags differ [wait for the third](bugs/lazy-vote-beside-an-absent-checker.md).
- It could skip openings with under 8 bytes of metadata, until [the trace covered the text](openings-without-text.md).
- The operator, or another checker, can give it the traces.
- A coordinator that lies can leave the finding out, as it can a dissent. The bundle's votes still show it.

A lazy *replayer* needs none of this. It is never shown the text, so it cannot return the right hashes without running the model. One that does run it and returns a false trace
gets its own checker named, which is right, since both belong to one party.
