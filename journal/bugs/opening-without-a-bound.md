# One opening could cost thousands of fetches in a row

**Found by** independent tests of the clients and of suspected losses.

**How it showed.** Thousands of answers ended in one frame, because a client timed them so, or because three vaults paused for 5 s under ordinary traffic. After the draw no opening came for a whole deadline, and 34 to 155 reveals were missed.

**Cause.** A sample by byte needs the leaf of every piece in its frame. For an exchange with no saved transcript, that means fetching and hashing its request. None was saved for a large request, or for an answer whose first piece is its last. Nothing limited a frame's pieces either.

**Fix.** The writer counts the segments of requests that the leaves of a frame would need, and saves a transcript for any exchange that would make them more than eight. It always saves one for a large request. A frame has at most 2,048 pieces. The reader's cache of large requests' hashes is gone, as nothing needs it.

**Cost.** About a hundred bytes, and one hash of the request at the gateway, for each such exchange. A retained piece has one new combination of flags, which earlier vaults cannot read. What earlier gateways wrote is read as before.

**Test.** `TestASampleByByteReadsFewRequestsWhateverSharesItsFrame` and `TestAFrameHasFewPiecesHoweverManyAreWaiting`.
