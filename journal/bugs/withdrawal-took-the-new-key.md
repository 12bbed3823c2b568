# `keys withdraw` withdrew a tap's new key, and not the stolen one

**Found by** an independent test of the operator's tools.

**How it showed.** Once accord.toml had the replacement, the same command stopped the mended link. The office could no longer pass on what the operator had signed before.

**Cause.** The command named only the tap, and took its newest key.

**Fix.** A signature is matched against each key that the tap has had. If it has had several, the operator is shown them, and names one with `--key`. Any default would sometimes be wrong, since a new key can be stolen too, and a withdrawal is final. Each key has its own note, so that one cannot replace another's.

**Cost.** One more command, for a tap that has had several keys.

**Test.** `TestAWithdrawalNeverGuessesBetweenATapsKeys`. `TestARetiredTapsKeyCanBeWithdrawn` passed already.
