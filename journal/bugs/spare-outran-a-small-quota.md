# Modest clients outran a small quota

**Found by** the gate, soon after [the quota became fair](../one-queue.md). No release has it.

**How it showed.** A link whose quota was under one request a second was flooded. Probes were admitted, and then waited for 50 s, so coverage was unconfirmed.

**Cause.** Modest clients keep a sixteenth of a link's requests even while frames wait for the quota. That spare was at least one a second, which was more than this link had, so the frames never caught up.

**Fix.** The spare is at most a quarter of the link's rate.

**Test.** `TestClientsThatKeepALinkAtItsQuotaLeaveCoverageHolding` failed in most runs, and now passes 48 of 48.
