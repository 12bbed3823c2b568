# `up` gave a checker's second replayer no engine

**Found by** a review of the fixes to the engines.

**How it showed.** With `--replayers 2` and three or more `--replay-engine`s, replayers 3 to 5 had none.

**Cause.** Engines are dealt to checkers, and the code compared an engine's checker with the replayer's own number.

**Fix.** It compares it with the replayer's checker.

**Cost.** None.

**Test.** `TestEveryReplayerGetsAnEngineThatNoOtherCheckerHas`.
