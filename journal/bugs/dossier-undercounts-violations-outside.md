# A dossier gave a wrong count of the violations outside its period

**Found by** a trial of the console in Chromium.

**How it showed.** A period's report said that the record holds 18 findings outside it, and `verify` of its dossier said 1.

**Cause.** A dossier has only the epochs that its period needs. It counted those, and spoke of the whole record.

**Fix.** A reader of part of the record says that there are such violations, and that it has not counted them.

**Test.** `TestAReportOfPartOfTheRecordDoesNotCountTheViolationsOutsideIt`, in `internal/office/console`.
It failed without the fix.
