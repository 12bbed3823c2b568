# The sign-in page let a stranger take 1.8 GiB of the office's memory

**Found by** an independent test of the guards.

**How it showed.** A form of 256 KiB was shown back, five times as long, on 500 connections that read nothing.

**Cause.** Text from an ended session is shown back so that it is not lost, whoever sent it.

**Fix.** A stranger's form is read only up to 16 KiB, which fits the longest note.

**Cost.** A question with very many boxes loses its words if its session has ended.

**Test.** `TestTheSignInPageShowsBackAWholeNoteButNoFlood`.
