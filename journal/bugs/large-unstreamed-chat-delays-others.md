# A very large unstreamed chat delayed its gateway's other requests

**Found by** [the measurements of embeddings](../tasks.md#embeddings-in-pieces).

**How it showed.** Beside 4,000 tokens with 20 log-probabilities each, other chats waited 80 ms.

**Cause.** It was one piece, and a connection's frames are retained and encoded in order.

**Fix.** The gateway divides it between its log-probabilities, and the tap encodes those as they come. That replaces the encoding on four cores. The first piece has all the metadata, so an answer whose client leaves between pieces still replays. Uneven pieces would show the office more of its size, so an answer that would have them stays whole.

**That was not enough.** On four cores the slowest chat beside it took 56, 91 and 95 ms, against 101, 110 and 117 with no division. Each is one run's median of seven. The aim is 25 ms.

We then timed each small chat against the large one's progress. The delays were spread over its pieces: a tap needs more than a round for each, so they queued. They now come every fourth round. On four cores of a busy machine, the median of eight went from 38 and 35 ms to 25 and 38, so the gain in the worst case is not shown. But the slowest now nearly always falls at the last piece, where the tap copies and hashes 5 MB of JSON.

**The rest of the fix.** A receipt hashes the response from its start, and the message, which comes last on the link, came first in it. So a chat with over 128 KiB of output now has each choice's `logprobs` before its `message`. The tap writes and hashes it as its pieces come, as it does embeddings, and sends it whole. The order goes by the answer's size and not by its pieces, so a gateway cannot signal with it. Smaller chats keep their bytes.

We also thought of sending the message ahead as a hint, which keeps the order but adds a field to the link, and a guess to undo.

The last piece had held the link for 14 and 20 ms. On four cores of a busy machine, the median of seven went from 20 and 26 ms to 16, 18 and 22. What remains is one piece's way: 2 to 3 ms each in the gateway and the tap, and its syncs.

**Cost.** It takes four rounds for each 128 KiB: about 390 ms for that chat, against 240 with one. The office can tell whether it was divided. A completion's log-probabilities are still encoded at the end.

**Test.** `TestALongChatIsHashedAsItsPiecesComeAndSentOnlyWhole`, `TestALongChatIsTheSameHoweverItIsDivided`, `TestAVeryLargeUnstreamedChatDelaysNoOther`, `TestLogProbabilitiesAreDividedEvenlyOrNotAtAll`, `TestPiecesOfLogProbabilitiesLeaveMostRoundsToOtherAnswers` and `TestALargeUnstreamedChatComesInPiecesThatReplayWhereverItsClientLeaves`.
