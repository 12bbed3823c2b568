# A client is told `expired` for a forged receipt of a moment ago (open)

**Found by** an independent test of the clients.

**How it showed.** A proxy with a copy of a tap's key signed receipts that named a record which was long gone. `receipt verify` said `expired`, and exited with 0.

**Cause.** A release has no date, and a forger chooses the answer's `created`. So only the client knows that the answer is new.

**Fix.** Probes now catch such a bypass. For clients it is not made: the three packages would have to save the time of each answer, and compare it with the receipt window.

**Cost.** None yet.

**Test.** `TestAnAnswerThatHasJustComeCannotHaveExpired`, which is expected to fail.
