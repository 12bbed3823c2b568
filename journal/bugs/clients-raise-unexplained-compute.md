# Clients can give an honest operator a finding of unexplained compute (open)

**Found by** a reading of the limits.

**How it showed.** Ten long requests a second, each with a seed, left 37% unexplained. The same requests with no seed gave no finding. A temperature of 0 does the same, and so do clients that hang up.

**Cause.** Such answers earn no credit. One that can be repeated may come from a cache, and one that is cut short has no final hash to show that its work was done.

**Fix.** None is possible in the account. Take a second operator that sends itself the same requests, answers them from a cache, and trains in the time saved. Its records are those of the honest one, byte for byte. So any rule that credits these answers, or drops the finding, does the same for that cheat.
The same goes for hanging up. A client can send a long prompt with no seed, and leave just before the first token. The engine has then done the work, and the record has nothing that depends on it. So it is also the record of a cheat that never began.
An answer that is cut later could earn for its committed tokens. That would close neither way to the finding, and would credit work that the missing final hash leaves less well checked, so we did not build it.

An operator can [keep its engine to a part of the capacity](../../docs/compute.md#what-clients-can-do), or refuse such requests in front of its engine.

**Cost.** None. The finding is no violation. The banner used to say that the operator may be training. It now says that the cause is not known, and it names clients among the causes, as do the finding, the standing and `tapseal verify`.

**Test.** `TestClientsWithSeedsDoNotMakeAnHonestOperatorLookAsIfItTrains`, in `test/cheats`, which is expected to fail.
