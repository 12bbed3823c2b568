# Nodes used a server that was not set up as in the recipe

**Found by** the engines' soak, and an attack on the engines. Only the guide guarded against it.

**How it showed.** A llama-server with `--kv-unified` gave every known answer, and then most of its answers to clients were mismatches. A vLLM with no grammar library set let one client's schema choose it.

**Cause.** The known answers were asked one at a time, so they never shared a batch. Nothing asked vLLM for its setting.

**Fix.** Before a gateway or a replayer uses a server, it asks for all the known answers at once. `engine profile` and `engine check` do the same. These are the test model's nine, with no prompt cache, in twelve rounds. Asked one at a time, all were right.

| llama-server with | Rounds with a wrong answer |
|---|---|
| `--kv-unified`, 2 or 16 slots | 12 |
| Flash attention, 16 slots | 12 |
| No flags, 4 slots | 10 |
| Flash attention, 2 slots | 2 |

A server that fails is tried again, and would in time pass by luck. So one that has been both right and wrong must pass 32 rounds, until it is seen down.
A vLLM is also sent one or two schemas, whose refusals show whether it chooses its library by the schema. If so, it is not used.
Our first try asked for a library that does not exist, since vLLM's source has an error that names its setting. The real server ignores that field.

**Cost.** One more known answer at each start, and one more request on vLLM. A server that was wrong and is mended with no visible restart takes 32 times as long to return. A vLLM without the flag gives 503, with the remedy in the log. [A rare difference still passes](server-wrong-between-checks.md).

**Test.** `TestALlamaServerThatIsRightOnlyWhileIdleIsNotUsed`, `TestAServerThatHasOnceDifferedInABatchDoesNotPassByLuck` and `TestAVLLMThatLetsClientsChooseItsGrammarLibraryIsNotUsed`. `TestAVLLMWithNoChosenGrammarLibraryFailsItsCheck` runs vLLM itself.
