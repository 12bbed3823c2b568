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
