# One wrong paste for the draw key ended the accord

**Found by** an independent test of the operator's tools.

**How it showed.** The operator pasted the wrong line of the office's .pub file. Both parties signed. The office could then neither draw nor sign the amendment that would mend it, while service went on.

**Cause.** Nobody asked whether anybody held a new key.

**Fix.** `enact` gives the office a new key or draw key, and `propose` the operator, only if that party is known to hold it: `keys new --replacing` leaves the public keys beside the old file, or `--new-key` names the new file. No key may be given for two things. A new opening key may come with new keys for all the checkers, so no running node can vouch for it. The description says to have them compare it.

**Cost.** A key that was made elsewhere needs `--new-key`.

**Test.** `TestReplacedKeysNeitherComeBackNorAreLostTooSoon`.
