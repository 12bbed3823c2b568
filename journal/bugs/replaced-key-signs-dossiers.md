# A replaced key still signed dossiers for the office

**Found by** an independent test of many sites.

**How it showed.** Under the latest roster, `verify` said that the office had signed it.

**Cause.** The key came from the file's own edition.

**Fix.** `export` learns of the new key from the register, and refuses the old. `verify` says that the key has been replaced. It cannot refuse, since editions have no dates, and true older dossiers must still verify. No claim rests on that signature.

**Cost.** The check that found this was repeated with the register stopped, since the export is otherwise refused.

**Test.** `TestADossierSaysWhenItsKeyHasBeenReplaced`.

The case that first showed it now stops the register first, since `export` otherwise refuses the old key.
