# An engine's lack of memory could convict an honest operator

**Found by** a reading of [the rule for rejections](unknown-words-save-a-cheat.md), and then by failing each of a llama-server's allocations in turn.

**How it showed.** Most failures said `std::bad_alloc`. Some gave a JSON error, "failed to parse grammar" or "The model produced output that does not match", all of which convict. Others gave a whole answer to part of the prompt, such as 352 of its 657 tokens. On vLLM, a template's error can wrap a shortage in any words.

**Cause.** Checkers knew a shortage by its words, but C++'s streams and several handlers swallow the exception. Also, a replay that asked again for held text took any status 500 to mean that there was none.

| Option | Result |
|---|---|
| List more words | Not built. A wrong answer has none |
| End the process when an allocation fails | Not built. One large grammar would then stop a server that has a limit |
| **Notice the failure where it happens** | Chosen |

**Fix.** Our llama-server notes each failed `new`. A request gets 429 if one failed in its thread, or in the model's before it began. That guards the operator's side too. The plugin for vLLM marks an error by the types of the exceptions behind it. Asking for held text now tells a shortage from a rejection as the first request does.

**Cost.** llama-server must be rebuilt; its bits are the same. A request that waits beside another's shortage gets 429 too. A cheat is only unconfirmed if it finds a request on which vLLM raises a `RuntimeError`. Other builds of llama.cpp keep the fault, unless their limit on memory kills them, as a cgroup's does.

**Test.** `TestNoFailedAllocationOfLlamaServerConvictsOrChangesAnAnswer`, `TestAReplayThatFailsToAskForHeldTextDoesNotTakeItForNone`, and `Errors` in the plugin's tests.
