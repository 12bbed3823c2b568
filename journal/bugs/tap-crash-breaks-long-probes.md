# A tap's crash during long probes can leave coverage unconfirmed (open)

**Found by** a reading of [the fix for a gateway's crashes](gateway-crashes-break-probes.md).

**How it showed.** With a model of half a token a second and five probes a second, a tap was killed once. Two checkers then had too many broken answers. They really did get text with no receipt, and nobody is accused.

**Cause.** A tap that is killed can give no receipt. Its restart excuses only probes that are under ten seconds old, since [a bypass could hold its streams](held-streams-hide-bypass.md) until then.

**Fix.** One was tried, and not kept: a receipt with every release of every stream that is over five seconds old. The test then passed. But a stream of 1,000 tokens grew from 192 to 617 kB, for every client, so slow readers would be cut three times as soon. A very long probe would also outgrow what a checker reads, and count as odd. Fewer receipts would leave text that has none.

**Cost.** It takes three probes within 1,000, of each of two checkers, that have streamed for over ten seconds when a tap is killed. A made-up probe has at most 16 tokens, and a clean stop gives receipts. Keep the probes' templates short.

**Test.** `TestATapsCrashDuringLongProbesLeavesCoverageHolding`, in `test/coverage`, which is expected to fail.
