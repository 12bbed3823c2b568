# One client at a link's quota got an honest site findings of training

**Found by** an independent test of the standing.

**How it showed.** A single chat with `n=8`, whose text came faster than the quota, gave three to six findings and the grade `over-budget`.

**Cause.** Results of idle work shared a connection with clients' text, and its frames are taken in order. They expired while the text waited. Seeds also waited in the gateway's line for a crowded engine.

**Fix.** [Seeds have connections of their own](../lost-time.md#idle-work-behind-clients-text), and skip that line.

**Test.** `TestTextThatWaitsForTheQuotaHoldsUpNoIdleWork`, with an honest site and a trainer.
