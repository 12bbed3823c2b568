# Reset streams kept their bodies' buffers

**Found by** an independent flood of the new loops. No release had it.

**How it showed.** One address sent requests and their resets on 400 HTTP/2 connections. The tap had 1.3 GiB after 8 s, and 3.1 after 25.

**Cause.** A body of no declared length borrowed 32 KiB for its first byte. A reset stream kept that buffer, and stayed on the list of requests to start until all of one read had been parsed. A connection that resets many streams is parsed slowly, on purpose. No limit counts a closed stream.

**Fix.** A stream gives its buffer back as it closes, and leaves that list. A body that comes in one piece gets a buffer of its own size.

**Test.** `TestStreamsThatWereResetKeepNothingOfTheirBodies`.
