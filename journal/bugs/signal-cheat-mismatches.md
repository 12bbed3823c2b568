# The cheat `signal` gave mismatches, though its answers should be true

**Found by** an independent test of the cheats.

**How it showed.** A few samples were `text-differs`. In the one that we traced, the committed answer ended where the replay began a second choice.

**Cause.** The cheat made only the first choice of a stream that asked for several. The verdict was right.

**Fix.** It leaves requests with a task to the honest engine.

**Cost.** None.

**Test.** `TestASignallerGivesEveryChoice`, in `lab/cheat`.
