# `keys retention` handed out a signing key that an amendment had replaced

**Found by** an independent test of upgrades and restores.

**How it showed.** A gateway's stolen key was replaced, and the retention key was then rotated in a folder that still had the old file. The tool said to copy that to the host, and the gateway then exited at its start.

**Cause.** The files were never compared with the accord.

**Fix.** Every step refuses, and changes nothing, if a node's file does not have the key that the accord lists for it.

**Cost.** None.

**Test.** `TestARotationHandsOutNoSigningKeyThatWasReplaced`, in `internal/accord`.
