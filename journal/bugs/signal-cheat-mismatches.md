# The cheat `signal` gave mismatches, though its answers should be true

**Found by** an independent test of the cheats.

**How it showed.** A few samples were `text-differs`. In the one that we traced, the committed answer ended where the replay began a second choice.

**Cause.** The cheat made only the first choice of a stream that asked for several. The verdict was right.

**Fix.** It leaves requests with a task to the honest engine.

We later repeated the finder's run, with its kills and pauses, and 1,500 samples. The old build had three mismatches in each of two runs, all in the first 16 bytes. Probes ask for two short choices. That build had none with only this fix, or with no cheat, in one run each.

**Cost.** None.

**Test.** `TestASignallerGivesEveryChoice`, in `lab/cheat`.
