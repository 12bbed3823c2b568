# A client was told `expired` for a forged receipt of a moment ago

**Found by** an independent test of the clients.

**How it showed.** A proxy with a copy of a tap's key signed receipts that named a record which was long gone. `receipt verify` said `expired`, and exited with 0.

**Cause.** A release has no date, and a forger chooses the answer's `created`. So only the client knows that the answer is new.

**Fix.** The three packages, and the recipe for `curl`, save when each request was sent. If the office calls a receipt expired within nine tenths of the shortest receipt window since then, Go and JavaScript return an error, the console's page warns, and the command says `unproven` and exits with 1. Nobody is accused, since the client's clock may be wrong.

**Cost.** A saved line has one more member, `sent`, which earlier readers ignore. A line without it still reads `expired`, and its detail says that its age is unknown. Nothing else in such a line can date it.

**Test.** `TestAnAnswerThatHasJustComeCannotHaveExpired`, in `test/clients`.
