# An answer with tools could lose all its text

**Found by** an independent test of the APIs.

**How it showed.** Of 24 chats on vLLM, 10 were empty, said `stop`, and were billed. The engine gave the same requests the words of a botched call.

**Cause.** Gateways always ask for a stream, and the engines' parsers never release what they have held back as a possible call.

**Fix.** In `vllm/3` and `llama.cpp/3`, an answer with tools and no call that ends in silent tokens is asked for again without a stream, and gets the rest of that text. Handing on the tokens' own text would have been cheaper, but llama.cpp does not report them, and vLLM's include special ones.

**Cost.** Such an answer is computed twice, also by each checker. Earlier profiles keep their rules, so the model must be declared again.

**Test.** `TestTextThatAStreamHeldBackIsAskedForAgain` and `TestALinkGivesTheEnginesOwnAnswers`.
