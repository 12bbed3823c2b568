# A tap's crash during probes with long answers left coverage unconfirmed

**Its fix was replaced, in whole or in part, by [signed connections](../probes.md).**

**Found by** a reading of [the fix for a gateway's crashes](gateway-crashes-break-probes.md).

**How it showed.** Checkers probed with a request whose answer streams for 25 s, and a tap was killed once. Two of them then had too many broken answers. They really did get text with no receipt, and nobody is accused.

**Cause.** A tap that is killed can give no receipt. Its restart excuses only probes that are under ten seconds old, since [a bypass could hold its streams](held-streams-hide-bypass.md) until then. [Only slow streams had receipts](one-fault-breaks-slow-probes.md) before their end.

**Fix.** From seven seconds on, every release of a stream has a receipt. A stream that has stalled by then gets one for its text so far. A client that is behind in reading gets none until it has caught up, so they do not have it cut off. Probes are judged as before, and may read three times as much.

Nothing cheaper is safe. With fewer receipts, or a signed head, some text has no proof. A front can pass on what the tap signed, add text of its own, and have the tap restarted. The checker then gets the same bytes as in a crash, so excusing one excuses the other. Probes cannot ask for every receipt either, since a front would then serve only such requests through the tap.

**Cost.** Each release after seven seconds grows from about 190 bytes to 620, and needs its frame's signature. By the reference load's lengths, that is a twentieth of the tokens at 50 a second, and a tenth more bytes. Such streams fill a client's buffers and HTTP/2 windows three times as fast, which under a release schedule can slow them. A checker may hold 768 MiB for its probes, and not 256. The tap grew by 65 lines. [Probes that outlast `gap_budget`](fault-ends-very-long-probes.md) can still count as broken.

**Test.** `TestATapsCrashDuringLongProbesLeavesCoverageHolding`, in `test/coverage`. `TestAllThatAnUnsignedStreamHasGotHasAReceipt` and `TestReceiptsThatItDidNotAskForDoNotMakeAClientASlowReader`, in `test/link`.
