# New violations arrived already acknowledged

**Acknowledgements were replaced by [cases](../cases.md).**

**Found by** working through an inspector's tasks.

**How it showed.** After epoch 2's mismatch was acknowledged, epoch 8's had the same badge, and so had the list.

**Cause.** The badge showed if any note on the same cause and subject acknowledged.

**Fix.** A note counts the failed samples in its own finding, and in the earlier ones. It covers those only while the counts stand. Comparing dates would not do: a finding is dated by its seal, and its verdicts can come after the note. A note of version 2 has no counts, and covers only the finding that it names.

**Cost.** A late verdict in an earlier epoch reopens all the earlier findings. A note of version 2 cannot notice that its own finding has grown.

**Test.** `TestAClosedCaseCoversOnlyWhatItListsAndNeverReadsCompliant`, in `internal/office/console`.
