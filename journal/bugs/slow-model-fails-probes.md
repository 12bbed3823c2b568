# An honest model that was slow left coverage unconfirmed

**Found by** a reading of the fixes to probes.

**How it showed.** With answers that took up to 40 s, every probe got its receipt. Yet the standing said that probes failed to get receipts.

**Cause.** A probe counted as failed after ten seconds, and its receipt was then ignored.

**Fix.** A probe counts when it ends. A link that only keeps probes waiting [shows in another way](period-holds-while-a-probe-waits.md), and a probe that is never answered counts as broken.

**Cost.** A link that hangs leaves the present period unconfirmed after `gap_budget` and 20 intervals of `probe`, and not after five probes.

**Test.** `TestAProbeWaitsForAnHonestAnswerThatKeepsGrowing`, in `test/coverage`.
