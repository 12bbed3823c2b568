# One wrong paste for the draw key ended the accord

**Found by** an independent test of the operator's tools.

**How it showed.** The operator pasted the wrong line of the office's .pub file. Both parties signed. The office could then neither draw nor sign the amendment that would mend it, while service went on.

**Cause.** Nobody asked whether anybody held a new key.

**Fix.** `enact` gives the office a new key or draw key, and `propose` the operator, only if that party is known to hold it: `keys new --replacing` leaves the public keys beside the old file, or `--new-key` names the new file. No key may be given for two things. A second check did the same with the checkers' keys, so `enact` also wants one checker to hold a new opening key and its draw key.

**Cost.** A key that was made elsewhere needs `--new-key`. New keys for all three checkers together with a new opening key need `--force`.

**Test.** `TestReplacedKeysNeitherComeBackNorAreLostTooSoon` and `TestTheCheckersGetOnlyAnOpeningKeyThatOneOfThemHolds`.
