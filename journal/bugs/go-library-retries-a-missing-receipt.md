# Anthropic's library for Go hid a missing receipt, and sent the prompt again

**Found by** an independent test of clients and connectors.

**How it showed.** An answer came with no receipt. The library sent the prompt again, and the program saw no error.

**Cause.** The transport fails the body and not the round trip, so that libraries do not retry. This one reads the body inside its loop of retries.

**Fix.** A withheld answer gets the header `X-Should-Retry: false`, whatever the server sent.

**Test.** `TestAWithheldAnswerTellsTheLibraryNotToRetry`, which failed without it.
