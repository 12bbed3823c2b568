# After an amendment had retired every tap, a gateway or a vault that restarted stopped the old links

**Found by** reading the code.

**How it showed.** In a test on the fake clock, the new tap was not running yet. A restarted gateway refused the retiring one, whose link had epochs left to serve.

**Cause.** A node admits no retired node until it has heard how far the audit has got, and the operator's nodes hear that only from a tap that they admit.

**Fix.** They save the progress that they last heard. If no tap answers after a start, they go by that.

**Cost.** A small file, `progress.toml`. A node that was down for the whole of a retirement admits the retired key until another tap answers.

**Test.** `TestTheOnlyTapGoesOnServingWhileItRetiresThoughTheOperatorsNodesRestart`, in `test/amendments`.
