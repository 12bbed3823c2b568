# A request that came as the vaults failed was refused late

**Found by** the gate, once, under the race detector.

**How it showed.** Three of nine vaults were killed, and a stream was asked for in the same instant. It got two keep-alives, no text, and an error event after 30 s.

**Cause.** The gateway took it a millisecond before it noticed. It then waited out the outage like an answer that had begun. Taps refused such latecomers only when the replicas failed.

**Fix.** Once a gateway says that its vaults are too few, the tap refuses the calls that have got nothing and came in the last tenth of a second. Under a schedule the refusal waits for a tick. A first form refused all that came since the last frame. But vaults that hang are noticed only after a second, and a call that has waited so long is promised its answer if they return.

**Cost.** None to a cheat that claims it: those exchanges end as the operator's own refusals.

**Test.** `TestARequestThatComesAsTheVaultsFailIsRefusedPromptly` makes the race certain. It took 30 s without the fix.
