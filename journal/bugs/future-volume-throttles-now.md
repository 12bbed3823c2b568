# An amendment that lowered the volume from a far epoch throttled the links at once

**Found by** an independent test of the operator's tools.

**How it showed.** An amendment cut the volume to a tenth, from an epoch a day away. From that moment 60% of requests got 429. A second amendment could not undo that.

**Cause.** A tap cannot be sure in which epoch a record will fall, so it took the least volume of all the terms to come, however far ahead.

**Fix.** It looks only as far as the epoch after the open one.

**Cost.** A lower volume still applies one epoch early, and for a moment when a tap starts. A tap that is added from a far epoch still has its share at once, since it may serve at once.

**Test.** `TestASmallerVolumeLimitsALinkOnlyFromTheEpochBeforeItApplies`, in `core/tap`.
