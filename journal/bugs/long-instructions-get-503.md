# Very long instructions got 503 for good

**Found by** an independent test of the tap's server.

**How it showed.** A request to Responses with over 18 MB of instructions got 503 on an idle link, in place of 400.

**Cause.** Each piece asked for room for 30 times the members that a response repeats, even a piece that was only a refusal.

**Fix.** A refusal always fits. Those members are JSON already, and are counted once, for the last piece.

**Test.** `TestLongInstructionsNeedRoomOnlyOnce`.
