# Under a release schedule, a tap could sign a receipt for a record that its lane lacks

**Cause.** Signing the receipt so far masked its index in place. A slow reader on an unsigned connection gets that
receipt once it has caught up. If its stream was then cut before any more text, the index was masked again.

**Fix.** The tap signs a copy.

**Test.** `TestUnderAScheduleAStreamThatIsCutAfterAnInterimReceiptGetsATrueOne`.
