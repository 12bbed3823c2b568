# Orders could make a seal too large, and so stop all sealing

**Found by** reading, and shown with orders of 256 lanes each: the seal had 1,049,041 bytes, and may have 1,048,576.

**Cause.** Orders got every byte that the lanes' entries left. The header and the reports had only what those entries did not use, which is little when few lanes are open. No replica endorses a seal that is too large, or one that leaves out an order, and only a seal lets an order expire. It takes a megabyte of orders, so a long `hold` and a link that restarts hundreds of times.

**Fix.** Orders get half of that room. We did not count the seal's true size, since a lying proposer could then pad its report to leave orders out.

**Test.** `TestNoOrdersMakeASealTooLarge`.
