# A soak found `standing` slow, on cores that it had saturated

**Seen.** Seed 1 at 0f0b5302, with 100 requests a second on four cores: after `stop-all`, `standing` did not answer within 5 s for five minutes. The message did not say whether it failed or was slow.

**Wrong guesses.** It did not read a `budget_window`, since that accord had none. Nor were held epochs verified again: the reader's cache had 153 epochs, each written once, and 154 were archived.

**Cause.** Most likely overload. The nodes alone used 3.2 cores, and the soak also runs a dozen commands a second. That run's replicas' disks were not kept. In a new run at that rate, the cores were 3% idle, and two calls took 4.5 and 13.8 s for 0.34 and 0.48 core-seconds. The time went to five or six surveys of the replicas, and to the newest epochs' bundles, which the soak's `GOMAXPROCS=1` fetches one by one. At 40 requests a second the check passed three times of three, though single calls still took from 0.8 to 7 s.

**Change.** None to the product or to the limit. The soak now gives the command's error, or how long it took.

**Open.** Every call verifies all of the inspection's incidents, whatever its period. Its cost was measured only up to 150 epochs.
