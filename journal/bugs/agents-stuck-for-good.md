# A PDF, a picture, a goal or a compaction ended an agent's conversation for good

**Found by** taking Codex 0.183.0 and Claude Code 2.1.361 through each of their tools.

**How it showed.** One block was refused, and the agent sent it again in every later request. A first token that took over five minutes also made Codex ask again and again.

**Cause.** Each refusal was clear to a person, but not to the agent. And Codex's timer does not count comments.

**Fix.** [The entry on these clients](../todays-clients.md) has each case.

**Test.** `core/api/recovery_test.go`, `TestAResultThatAnswersNoCallGetsOne`, `TestACompactionBringsTheModelsSummaryBack` and `TestEverySixteenthKeepAliveIsAnEventOnlyWhileCodexWaitsForItsFirstText`. `bash .ci/long agents` runs the agents themselves.
