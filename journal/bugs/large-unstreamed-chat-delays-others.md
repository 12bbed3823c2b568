# A very large unstreamed chat delayed its gateway's other requests (open in part)

**Found by** [the measurements of embeddings](../tasks.md#embeddings-in-pieces).

**How it showed.** Beside 4,000 tokens with 20 log-probabilities each, other chats waited 80 ms.

**Cause.** It was one piece, and a connection's frames are retained and encoded in order.

**Fix.** The gateway divides it between its log-probabilities, and the tap encodes those as they come. That replaces the encoding on four cores. The first piece has all the metadata, so an answer whose client leaves between pieces still replays. Uneven pieces would show the office more of its size, so an answer that would have them stays whole.

**What is left.** On four cores the slowest chat beside it took 56, 91 and 95 ms, against 101, 110 and 117 with no division. Each is one run's median of seven. The aim is 25 ms.

We then timed each small chat against the large one's progress. The delays were spread over its pieces: a tap needs more than a round for each, so they queued. They now come every fourth round. On four cores of a busy machine, the median of eight went from 38 and 35 ms to 25 and 38, so the gain in the worst case is not shown. But the slowest now nearly always falls at the last piece, where the tap copies and hashes 5 MB of JSON. To spread that out, the response must be written as its pieces come, with the log-probabilities before the message. We have not built that.

**Cost.** It takes four rounds for each 128 KiB: about 390 ms for that chat, against 240 with one. The office can tell whether it was divided. A completion's log-probabilities are still encoded at the end.

**Test.** `TestLogProbabilitiesAreDividedEvenlyOrNotAtAll`, `TestPiecesOfLogProbabilitiesLeaveMostRoundsToOtherAnswers` and `TestALargeUnstreamedChatComesInPiecesThatReplayWhereverItsClientLeaves`.
