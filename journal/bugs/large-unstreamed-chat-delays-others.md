# A very large unstreamed chat delayed its gateway's other requests

**Found by** [the measurements of embeddings](../tasks.md#embeddings-in-pieces).

**How it showed.** Beside 4,000 tokens with 20 log-probabilities each, other chats waited 80 ms.

**Cause.** It was one piece, and a connection's frames are retained and encoded in order.

**Fix.** The gateway divides it between its log-probabilities, and the tap encodes those as they come. That replaces the encoding on four cores. The first piece has all the metadata, so an answer whose client leaves between pieces still replays. Uneven pieces would show the office more of its size, so an answer that would have them stays whole.

**Cost.** It takes a round for each 128 KiB. The office can tell whether it was divided. A completion's log-probabilities are still encoded at the end.

**Test.** `TestLogProbabilitiesAreDividedEvenlyOrNotAtAll` and `TestALargeUnstreamedChatComesInPiecesThatReplayWhereverItsClientLeaves`.
