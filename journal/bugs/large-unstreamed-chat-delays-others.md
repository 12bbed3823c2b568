# A very large unstreamed chat delayed its gateway's other requests (open in part)

**Found by** [the measurements of embeddings](../tasks.md#embeddings-in-pieces).

**How it showed.** Beside 4,000 tokens with 20 log-probabilities each, other chats waited 80 ms.

**Cause.** It was one piece, and a connection's frames are retained and encoded in order.

**Fix.** The gateway divides it between its log-probabilities, and the tap encodes those as they come. That replaces the encoding on four cores. The first piece has all the metadata, so an answer whose client leaves between pieces still replays. Uneven pieces would show the office more of its size, so an answer that would have them stays whole.

**What is left.** On four cores the slowest chat beside it took 56, 91 and 95 ms, against 101, 110 and 117 with no division. Each is one run's median of seven. The aim of 25 ms is missed, and we have not traced the rest.

**Cost.** It takes a round for each 128 KiB. The office can tell whether it was divided. A completion's log-probabilities are still encoded at the end.

**Test.** `TestLogProbabilitiesAreDividedEvenlyOrNotAtAll` and `TestALargeUnstreamedChatComesInPiecesThatReplayWhereverItsClientLeaves`.
