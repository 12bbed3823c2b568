# A tap that was paused across a restore stopped for good

**Found by** an independent test of restores.

**How it showed.** Restored replicas sealed twice while a tap was paused. It woke and gave its records back, and they were sealed. But it refused every request until it was restarted.

**Cause.** A seal that left out released records ended the tap's checks, even if it kept their lane open.

**Fix.** The tap goes on checking, and serves again once a published seal covers those records, or the replicas admit their loss. It still logs the first such seal.

**Cost.** Most replicas together can put records off to a later epoch without a person's restart. The link serves nothing meanwhile, and the records can still be drawn.

**Test.** `TestATapServesAgainOnlyOnceWhatASealLeftOutIsSealed`.
