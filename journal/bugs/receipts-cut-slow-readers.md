# The receipts of old streams had steady but slow readers cut off

**Found by** an independent test of [the fix for long probes](tap-crash-breaks-long-probes.md).

**How it showed.** A model wrote 4,096 tokens at 100 a second, and programs read ten chunks a second. Their connections were closed after about two thirds of the answer, which they had got whole before that fix.

**Cause.** A client that is behind is spared the receipts, but the tap looked only at its own buffer. That stays empty until the kernel holds a megabyte or so, and receipts filled that three times as fast.

**Fix.** A client is also behind once the kernel holds 16 KiB that it has not been able to send.

**Cost.** One system call for each release of an old stream. Receipts can still take two thirds of the client's own buffer.

**Test.** `TestAClientIsBehindBeforeTheKernelsBufferIsFull`, in `core/api`.
