# The upgrade unconfirmed a site that was closed by the old guide

**Found by** an independent test of the inspector's tools.

**How it showed.** A site with declared compute stopped its nodes 100 s before `--leave`, as the guide then allowed. Its periods passed until the upgrade, and never afterwards.

**Cause.** A regression. The rule that [a site counts until it leaves](leaving-passes-unaudited-time.md) was applied to epochs that were sealed under earlier rules.

**Fix.** After its last epoch, those count only if they have a finding of compute.

**Cost.** A site that has never sealed under this release can leave unaudited time behind. To leave now it needs the office's `--force`.

**Test.** `TestOnlyASiteThatStoppedUnderEarlierRulesMayHaveSealedNothingBeforeItLeft`, in `internal/office/register`.
