# `status` called a gateway well that could do no idle work

**Cause.** `status` asked only whether a gateway was ready. One with no idle worker is ready, and must be, or taps
would send it no requests. The gauge of failing workers also fell to zero during each new attempt.

**Fix.** `status` asks through the health check that it already uses, and says `no-idle-work` if the accord accounts for
compute and a worker is absent or failing. A worker counts as failing until it finishes a unit. One that only hangs, or
is slow, is still not named: its units end as those of a worker do whose accelerator is busy with answers.

**Tests.** `TestStatusNamesGatewaysThatHaveNoIdleWorker` and `TestStatusNamesGatewaysWhileTheirIdleWorkerIsDown`.
