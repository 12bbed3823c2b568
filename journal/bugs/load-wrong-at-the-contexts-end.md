# `load` called an answer wrong that had filled the context

**Cause.** It sends `ignore_eos`, and wanted exactly `max_tokens`. With llama.cpp and a context of 768, it called 8 of
12 answers wrong. In each, the prompt and the answer came to 768 tokens.

**Fix.** A shorter answer is right if the two come to exactly the context that the accord declares. Then none of 13 was
wrong. With no accord, `load` knows no context, and is as strict as before. Other engines were not tried.

**Test.** `TestAShortAnswerIsRightOnlyIfItFillsTheContext`.
