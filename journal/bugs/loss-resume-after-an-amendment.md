# After any amendment, `loss resume` failed on the hosts that had lost their disks

**Found by** an independent test of upgrades and restores.

**How it showed.** The command said that the successor's terms were not those of the accord. `accord fetch` did not help.

**Cause.** A successor has its predecessor's latest terms. A host that had learned the amendments from the ledger lost them with its disk, and the ledger was gone too.

**Fix.** The successor's file carries the predecessor's amendments. `loss accept` and `loss resume` verify and apply them before they compare terms.

**Cost.** That file has a new key, `predecessor_amendments`, which earlier builds refuse by name. It is not hashed, and is left out of the accord.toml that `loss resume` writes.

**Test.** `TestAHostThatLostItsAmendmentsCanCheckTheSuccessor`, in `internal/accord`.
