# Frames with log-probabilities showed their tokens' lengths

**Found by** an independent test of the guards.

**How it showed.** From its bundles, the office named 3 to 5 of five prompts among 200 guesses.

**Cause.** A note holds its tokens' bytes, so a frame was padded to 64 or 128 bytes by their lengths.

**Fix.** On a quiet link, each token of such a stream is recorded with one size, which follows from `top_logprobs` alone.

**Cost.** Those streams count for up to three times the bytes in the draw. Tokens of over 22 bytes on average still show.

**Test.** `TestTokensWithLogProbabilitiesAreRecordedAlike`, in `test/link`.
