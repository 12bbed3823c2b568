# A gateway's loss cut the default model's streams

**Found by** a reading of the limits.

**How it showed.** Every begun stream of a profile with `steering_bits` ended with an error, although another gateway was serving.

**Cause.** Such a model's text depends on its batches. The second gateway would have given another start, so the tap did not try.

**Fix.** The tap keeps such a stream's metadata, and sends it with the move. The engine repeats the same arithmetic for those tokens, as a replayer does. Several choices are retraced one at a time.

**Cost.** A byte of the tap's memory for each token. A cheat gains nothing: the client still gets more only if the same text came again.

**Test.** `TestASteeredStreamOutlivesItsGateway`, `TestAResumedAnswerRetracesTheBatchesOfItsStart` and `TestBegunStreamsOutliveTheirGatewayAfterTheirProfileIsReplaced`. `TestASteeredStreamThatComesOutOtherwiseIsCut` replaces a test that expected no move.
