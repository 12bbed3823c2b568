# The plugin for vLLM did not start with AMX, and its self-test could pass by luck

**Found by** an independent test of engines and fleets.

**How it showed.** On a Xeon with AMX the self-test stopped the server. With steps of 8 tokens it passed, though 18 of 24 answers then depended on their batch.

**Cause.** With AMX, two kernels change with the number of rows. Rounding hides all but one difference in 10,000, and small steps compared only their first few rows.

**Fix.** On such a processor the plugin sets `ONEDNN_MAX_CPU_ISA=AVX512_CORE_BF16`, with which that test saw neither kernel vary. The self-test compares all 48 tokens at every size of step. The plugin used to keep any limit that the environment had, even `ALL`. It now keeps only lower ones.

For a time no processor with AMX was at hand, so the plugin refused to start on one. The fix has since run on such a Xeon, with vLLM 0.32, once for each check. With steps of 8 tokens, none of 24 answers depended on its batch.
`engine check`, with batches of 24 against 5, passed 1,027 of 1,027 for the small test model, and 412 of 412 for SmolLM2 in bfloat16. So the refusal is gone.

**Cost.** AMX is not used, and the self-test takes about 90 more steps.

**Test.** `test_amx_is_switched_off_and_other_processors_are_left_alone`, `test_the_environment_cannot_switch_amx_on_again` and `test_the_self_test_finds_a_kernel_that_changes_few_rows`, in `test_plugin.py`.
