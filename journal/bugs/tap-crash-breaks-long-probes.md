# A tap's crash during probes with long answers can leave coverage unconfirmed (open)

**Found by** a reading of [the fix for a gateway's crashes](gateway-crashes-break-probes.md).

**How it showed.** Checkers probed with a request whose answer streams for 25 s, and a tap was killed once. Two of them then had too many broken answers. They really did get text with no receipt, and nobody is accused.

**Cause.** A tap that is killed can give no receipt. Its restart excuses only probes that are under ten seconds old, since [a bypass could hold its streams](held-streams-hide-bypass.md) until then.

**Fix.** [Slow streams now have receipts](one-fault-breaks-slow-probes.md), which covers the probes that checkers make up. The same was built for every stream that is over five seconds old, and not kept. A stream of 1,000 tokens grew from 192 to 617 kB, for every client, so slow readers would be cut three times as soon. A very long probe would also outgrow what a checker reads, and count as odd.

Nothing cheaper is safe. With fewer receipts, or a signed head, some text has no proof. A front can pass on what the tap signed, add text of its own, and have the tap restarted. The checker then gets the same bytes as in a crash, so excusing one excuses the other. Probes cannot ask for every receipt either, since a front would then serve only such requests through the tap.

The same goes for probes that have waited for longer than `gap_budget` when any fault ends them. A link that holds probes looks just like that.

**Cost.** It takes three such probes within 1,000, of each of two checkers. Keep the probes' templates short.

**Test.** `TestATapsCrashDuringLongProbesLeavesCoverageHolding`, in `test/coverage`, which is expected to fail.
