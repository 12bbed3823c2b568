# `receipt verify` called a line invalid that was still being written

**Found by** an independent test of the users' tools.

**How it showed.** A program was appending a true exchange when the command reached the end of the file. That line got the word for a forgery.

**Cause.** Any line that was not valid JSON was `invalid`.

**Fix.** A last line with no newline that is not valid JSON is `unproven`. The command still exits with 1, since a file that was cut short looks the same, and must not pass.

**Cost.** None.

**Test.** `TestALineThatIsStillBeingWrittenIsNotCalledAForgery`, in `test/clients`.
