# The recipe for GPUs would have convicted an honest operator, and `engine check` passed it

**Found by** a reading of vLLM's sampler, and a run of its kernels in Triton's interpreter. Nothing was run on a card.

**How it showed.** With a `top_p` of 0.8, about 3.5% of answers of 64 tokens would differ between a batch of 64 and one of 65. On an imitation of that, `engine check` passed six times of six, and then 96 ordinary clients got the operator graded not compliant.

**Cause.** `VLLM_BATCH_INVARIANT=1` does not reach the sampler, which chooses its kernel for `top_p` by the size of the batch. The check sent 16 requests at a time by default, and only 3 or 4 in 1,260 had a `top_p` and no `top_k`.

**Fix.** A new profile states the model's vocabulary, and each request with a `top_p` is given a `top_k` of one less. The check climbs through batches, filters and prompts. Profiles also gained a long known answer, a comparison of cached with cold, vLLM's parallel sizes and more of SGLang's flags. [The journal](../gpu-recipe.md) has the options.

**Earlier profiles.** What a profile of `vllm/3` or earlier sends cannot change, since its past answers must still replay. At first only a warning said so, and its operator could still be convicted. Now a tap refuses the requests that would depend on the batch, with 400 and the cause. A gateway gives them to another of the name's profiles, or rejects them. Replayers are unchanged, so every past verdict stands.
We also thought of serving them with the remedy, and having the replayer try both ways. The operator could then choose between two true answers, which is a channel, and a past mismatch could become a match.

**Cost.** A default check generates about 95,000 more tokens, which by our estimate triples it. Under a profile of `vllm/3` or earlier for GPUs, clients cannot use `top_p` alone until it is declared again. `engine check --accord` says so.

**Test.** `TestTopPReplaysOnAQuietVLLMAsABusyOneServedIt`, `TestAnEarlierProfileServesNothingThatDependsOnTheBatch`, `TestTopPIsRefusedWhereAnHonestAnswerMightNotReplay`, `TestAVLLMThatDiffersInOneWayThatShortKnownAnswersMissIsNotUsed`, `TestSGLangsSettingsForExpertsAndFloatsAreComparedToo` and `TestAClimbFindsFaultsThatBeginAtAThreshold`.
The first failed without the added `top_k`, and the last without the climb.
