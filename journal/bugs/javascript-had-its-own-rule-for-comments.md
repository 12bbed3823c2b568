# JavaScript rejected a stream with its receipts, and passed one with a made-up comment

**Found by** an independent test of receipts.

**How it showed.** The page called a line from the `curl` recipe not valid.

**Cause.** It dropped interim receipts unchecked, and took the last receipt for text.

**Fix.** It checks each receipt in a saved stream against the text before it, as Go does.

**Cost.** Each such receipt hashes the stream up to there again, since WebCrypto cannot continue a hash.

**Test.** `TestASavedStreamMayKeepTheTapsCommentsAndNoOthers`.
