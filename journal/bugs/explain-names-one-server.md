# `explain` named only an answer's first server

**Cause.** The vaults kept a server's URL only with an answer's first piece. So a mismatch from the server that resumed it, or that gave another of its choices, pointed at the wrong machine, and the replay went to one that had died.

**Fix.** Each server's first piece names it, and joined pieces keep every name. A later piece is stored with a profile of zeros, which the format already allowed. `explain` lists them all, checks the known answers of each, and replays on the first that passes.

An answer that a tap moves to another gateway is a second exchange, which always named its own.

**Test.** `TestAResumedAnswerIsTracedToBothItsServers`, on real servers; `TestAnAnswerGoesOnOnlyIfTheSecondServerBeginsItExactlyAlike`, `TestEveryChoiceOfAnUnstreamedAnswerOutlivesItsServer` and `TestColumnsGiveBackTheWantedPieces`.
