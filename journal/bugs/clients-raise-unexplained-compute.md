# Clients can give an honest operator a finding of unexplained compute

Partly replaced: [unearned time no longer has prices](../open-time.md).

**Found by** a reading of the limits.

**How it showed.** Ten long requests a second, each with a seed, left 37% unexplained. The same requests with no seed gave no finding. A temperature of 0 does the same, and so do clients that hang up.

**Cause.** Such answers earn no credit. One that can be repeated may come from a cache, and one that is cut short has no final hash to show that its work was done.

**Fix.** The time cannot be credited. A second operator that sends itself the same requests, answers them from a cache and trains meanwhile has the same records, byte for byte. But we were wrong to tie the finding to the claim. Taps now count what such answers would have earned, and the account shows that apart. It stays unexplained, and keeps its period unconfirmed. Only the rest can make a finding.

For a client that hangs up there are no token counts. The tap takes each byte of the prompt for a token, so that figure is generous.

**Cost.** That cheat now gets an unconfirmed claim with no finding. It can never get one that holds.

**Test.** `TestClientsWithSeedsDoNotMakeAnHonestOperatorLookAsIfItTrains`, in `test/cheats`, and `TestABurstOfTrainingDoesNotAverageOut`.
