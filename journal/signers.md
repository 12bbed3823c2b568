# Who signs each statement, and which terms does a piece of code mean?

## The problem

Twenty bugs came from two questions that each caller answered for itself: whether a replaced key still counts, and whether the terms at hand are in force yet. Forty calls each named their own roles and epoch, and a second list said which facts need two holders.

## One table of signers

`core/wire/signers.go` has a row for each kind of statement: its roles, its rule for keys, and whether it needs two holders under a replaced key. `CheckSigned` takes nothing but the statement, and a kind with no row verifies under no key. The operator is a role there too, which removed its separate check of signatures.

| Option | Why not |
|---|---|
| A table that only documents, beside calls that name their roles | It could drift from them. |
| Rows that hold a function for the epoch | Most statements are defined in packages that the tap does not link, and that `wire` cannot import. So each has a method, `KeyEpoch`. |
| Three exclusive rules: of its epoch, in force now, or held by two | That was the plan. But a case's statements have an epoch and also need two holders, and a release is kept under any key with no second holder. So those are two columns. |

A test reads the source of the whole module, and fails if a kind has no row, or a fact that verifies under any key needs no second holder. The second rule found [a bug](bugs/replaced-key-gives-a-false-roster.md) at once. No other row changed what verifies.

Four callers have a rule of their own, and say so with `CheckSignedSince`.

## Which terms

`Accord` was both the history and its latest terms, which may begin in months. Its accessors for nodes and rules are gone, and `core/wire/views.go` has what a caller may mean instead: `InForce(epoch)`, `Directory()`, or `Own()` for an accord that stands for one version. `Replicas()` and `Checkers()` cannot change.

The plan had only the first two. But drafting an amendment, and walking through the versions, need one version's own terms. And the directory could not simply include retiring nodes everywhere: new shards must not go to a retiring vault. So it has both lists, under different names.

The calls were converted by rule, with no change of meaning, in one commit. Those that had meant the latest terms were then read one by one. [Five were wrong](bugs/pending-terms-in-five-more-places.md).

`Own()` on a whole accord still gives terms that may be pending, as does `Latest()`. A type of its own for one version would forbid that, but every function that takes the result of `At` would have to change.
