# With every tap gone, no amendment could bring one back

**Found by** an independent test of the operator's tools.

**How it showed.** The taps' host was lost. `accord terms` and `accord propose` failed with "no replica can answer", and a new tap cannot start without an amendment.

**Cause.** Both commands read the ledger, which the operator's keys reach only through a tap.

**Fix.** If no tap answers, they go by the operator's own accord.toml, and say so. `enact` checks the amendment's number and epoch, as it always did.

**Cost.** None.

**Test.** `TestTheOperatorCanProposeNewTapsOnceAllAreGone`.
