# A divided chat did not outlive its gateway

**Found by** independent tests of the core and of the APIs.

**How it showed.** A gateway was killed between two pieces of a large unstreamed chat, of a model that is not batch-invariant. The call moved, and got 503.

**Cause.** The second gateway must repeat the pieces that were committed. But the tap kept the batches behind an answer only for streams, since no other answer used to have pieces.

**Fix.** It keeps them for every such answer. A test of that fix still got 503 with eight choices: each retraced the first one's batches, since only emitted metadata was skipped. What waits to be emitted is now skipped too.

**Cost.** A byte a token, while the call is open.

**Test.** `TestEachChoiceOfAnUnstreamedAnswerRetracesItsOwnBatches`, `TestALargeUnstreamedChatOutlivesItsGatewayBetweenTwoPieces`, and in the long tier `TestDividedAnswersKeepToTheProtocolThroughHangUpsSlowVaultsAndALostGateway`.
