# A successor's findings overwrote the saved proof of its predecessor's

**Found by** an independent test of the operator's tools.

**How it showed.** `findings --evidence`, run again after a loss, replaced the only proof of concealment.

**Cause.** A successor numbers its lanes from 1 again, so the names were the same.

**Fix.** A file is replaced only if it verifies under this accord, and then atomically. Otherwise the new one gets the accord's identity in its name.

**Cost.** None.

**Test.** `TestSavedFindingsOfAnotherAccordAreNotOverwritten`.
