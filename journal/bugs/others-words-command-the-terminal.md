# Another party's words could command the terminal

**Found by** an independent test of the guards.

**How it showed.** A console's error drew a table that said `sealed`. `case list --csv` printed a question's escape sequences.

**Cause.** Only `case show` replaced control characters.

**Fix.** One function does so for every command's error, every cell of a CSV, and a replica's error in a standing.

**Cost.** None.

**Test.** `TestASheetCannotControlATerminal`.
