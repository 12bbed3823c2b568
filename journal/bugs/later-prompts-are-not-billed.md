# A cut stream was billed for its first prompt only

**Found by** independent tests of receipts and of the APIs.

**How it showed.** A client had whole answers to 6,208 prompt tokens, and a bill for 2. If the first choice was empty, the bill was 0.

**Cause.** Only a first piece carried a count, and the tap capped it at one context.

**Fix.** Every piece, even one that cuts the stream, carries the sum so far. The tap lets it rise once for each input.

**Cost.** A byte for each piece on the link. Under a schedule, each further input's count is priced at 31 bits.

**Test.** `TestEachPieceStatesAllThePromptsThatHaveBegun` and `TestThePromptsCountRisesOnceForEachInput`.
