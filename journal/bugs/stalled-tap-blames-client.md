# A tap's own pause or backlog gave a prompt client 408

**Found by** an independent check of recorded histories.

**How it showed.** A tap was paused during an upload, for about as long as a client may take. On waking it told the client that its body had been too slow.

**Cause.** The tap took the blame only if it noticed the deadline over a second late.

**Fix.** The server keeps a clock of the time for which it was paused or behind. If over a second of that falls within an upload, the answer is 503.

**Cost.** One timer, four times a second. Under a flood, a client that really is slow also gets 503.

**Test.** `TestAStallDuringAnUploadIsNotTheClientsFault`.
