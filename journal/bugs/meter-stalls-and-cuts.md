# The guide's meter stalled on a large event, and cut a paused reader

**Found by** an independent test of receipts and bills.

**How it showed.** An event of 3.2 MB kept nginx busy for 14 s. A reader that paused for 70 s lost its connection.

**Cause.** The filter held back and searched each whole event again for every 4 KiB, and `send_timeout` was a minute.

**Fix.** It holds back only an unfinished comment, and the timeout is an hour.

**Cost.** None.

**Test.** `TestTheGuidesMeterPassesOnAnEventBeforeItEnds`.
