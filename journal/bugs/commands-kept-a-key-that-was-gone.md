# Commands went on with a key that had been retired or replaced

**Found by** an independent test of a deployed site.

**How it showed.** `status` called 13 running nodes down. A repeated `enact` of the office's own key said that no replica could answer.

**Cause.** The key was chosen under the old accord.toml.

**Fix.** Commands choose again once they learn that the key is retired. `enact` says that the key was replaced, and with `--new-key` confirms that and writes accord.toml.

**Cost.** Such a `status` asks twice.

**Test.** `TestACommandChoosesAgainOnceItsKeyIsRetired`, `TestAnEnactOfTheOfficesOwnKeyCanBeRepeated`.
