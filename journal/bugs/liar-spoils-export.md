# One lying replica could spoil an exported bundle

**Found by** a reading of the journal and the code.

**How it showed.** Not shown on running programs. An export could be the liar's copy, with an amendment that both parties had signed but never enacted, or without one that its seal rests on. It would later fail to verify.

**Cause.** The fullest bundle was taken, whatever its amendments.

**Fix.** A bundle is passed over unless its amendments are the ledger's. An archived epoch's export is the bytes on which two replicas agree.

**Cost.** None.

**Test.** `TestABundleWithOtherAmendmentsThanTheLedgerIsPassedOver`.
