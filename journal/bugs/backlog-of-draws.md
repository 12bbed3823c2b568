# After a long outage, the vaults flooded the taps and missed the oldest reveals

**Found by** an independent test of recorded histories.

**How it showed.** The taps or the vaults were down for 500 epochs. After their return, the oldest epochs got no opening for a whole deadline, and up to 90 samples were missed.

**Cause.** Each vault began on every waiting draw at once, even the empty ones. For each it polled a tap four times a second, and asked every other vault for its status. That was far over its quota at the tap, and took all the processors.

**Fix.** A vault reads the draws one after another, oldest first, and skips the empty ones. One poll covers them all. It asks its peers only while it has shares left to take over, and its retries slow down. [Slowness no longer convicts](deadline-runs-without-vaults.md) in any case.

**Cost.** None.

**Test.** `TestABacklogOfDrawsDrainsAfterAnOutageOfTheVaults`.
