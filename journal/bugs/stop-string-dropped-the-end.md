# A stop string that never occurred dropped the end of an answer

**Found by** an independent test of the engines.

**How it showed.** An answer that reached `max_tokens` lost its last tokens if they ended as a stop string begins. They were still counted.

**Cause.** llama-server holds such text back, and in a stream never sends it if the limit comes first.

**Fix.** The adapter keeps the stop strings from llama-server, and looks for them itself. It takes the counts of tokens from the event in which it finds one. The first version also searched a continued message, which the server repeats. A second check found that.

**Cost.** That changes answers, so it is a new dialect: new profiles have the engine `llama.cpp/2`, which older programs neither serve nor replay. A profile with `llama.cpp` keeps its old answers, and this fault, until it is declared again. Stop strings no longer apply to reasoning or to calls.

**Test.** `TestStopStringsEndAnAnswerWhereTheyOccurAndLoseNothingOtherwise` and `TestAStopStringInTheContinuedMessageEndsNothing`.
