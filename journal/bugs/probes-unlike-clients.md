# Probes read and retried unlike clients

**Found by** an independent test of the four claims.

**How it showed.** Usage comments made every streamed probe a bypass, and a compressing proxy made each odd. A bypass of retried requests was green, and so was one behind 48 MiB of keep-alives.

**Cause.** Probes hashed the comments as text, decoded nothing that their file had offered, retried only after 429, and took their own size limit for a clean end.

**Fix.** They drop whole, well-formed usage comments, decode gzip, deflate, Brotli and Zstandard, and retry after all that the libraries do. Reaching the limit is odd.

A cheat gains only a comment, which no client takes for text.

**Cost.** One more library, and up to three times as many probes of a link that gives errors.

**Test.** `TestAProbeDecodesWhatACustomersLibraryWould`, `TestAProbeIgnoresAMetersCommentsAndNoTextThatHidesInOne`, `TestAProbeIsSentAgainWheneverACustomersLibraryWould` and `TestAResponseThatOutlastsAProbesLimitIsOdd`.
