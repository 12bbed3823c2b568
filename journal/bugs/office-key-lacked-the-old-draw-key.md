# An office key that lacked the old draw key passed every check, and stopped the draws

**Found by** an independent test of the operator's tools.

**How it showed.** The key was made without `--replacing`. `enact` and `accord check --key` took it, no epoch was drawn again, and no command could mend it.

**Cause.** Only the latest terms were checked, but the epochs before an amendment need the draw key before it.

**Fix.** `enact` [refuses a new key for the office](wrong-draw-key-ended-the-accord.md) unless its file is known to have the present draw key. The check that found this took `enact`'s success for granted, so a copy accepts its refusal. `accord check --key` demands the previous draw key of the office, and the previous opening key of a checker. `keys keep` copies those keys from the old file to the new. If every copy of the old key is destroyed first, its epochs still cannot be drawn: any other key would give other samples.

**Cost.** None.

**Test.** `TestReplacedKeysNeitherComeBackNorAreLostTooSoon`.
