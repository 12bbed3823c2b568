# `verify` called a true finding unsound under the accord as it was signed

**Found by** an independent test of suspected wrong answers.

**How it showed.** After an amendment of `samples`, a finding of dissent was `UNSOUND`, although its epoch's bundle verified.

**Cause.** Bundles carry the amendments, and findings did not.

**Fix.** A finding's file carries them too.

**Cost.** Such a file has the version 2. Without amendments it is unchanged.

**Test.** `TestADownloadedFindingVerifiesUnderTheAccordAsItWasSigned`, in `test/console`.
