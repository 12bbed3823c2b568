# Soaking a cluster on a real engine

**The problem.** `tapseal engine check` compares two servers, with requests that were written together with the adapter. It does not show that a whole cluster never accuses an honest operator,
whatever clients send and however engines fail. So [test/engines/soak](../test/engines/soak/soak_test.go) was written separately, with requests of its own.

## How it counts

The number of requests sent proves nothing, and neither does the number of challenges, since one answer is often drawn many times. The soak decrypts the openings with a checker's key,
and counts a request once if a verified bundle has only votes of match for it. Our first count keyed on the prompt and the answer's text, and found 2,266 "distinct answers" in 1,920 requests:
a stream that crosses a seal is opened in both epochs.

## Every run

On virtual machines with 8 AMD EPYC cores each. The commands were `go test ./test/engines/soak -run Hostile -answers 12000 -seed 4 -context 2048`, and `-run Failing -answers 3000 -seed 4`. Three rehearsals of under 2,000 requests passed, and are left out.

| Code | Test | Distinct answers that matched | Result |
|---|---|---|---|
| As first written | Hostile clients | 16,035 | Passed. It had no broken schemas yet. |
| As first written | Failing engines | 3,077 | Passed |
| Crossed bounds rejected | Hostile clients, twice | 15,561 and 15,873 | Passed |
| Crossed bounds rejected | Failing engines, twice | 1,579 and 3,093 | Passed. Another did not start, because a node's port was taken. |
| Crossed bounds rejected | Both tests at once, on two cores | | Stopped after 150 s. The short form is now one smaller cluster. |
| Crossed bounds rejected | One schema with 16 rival arrays, three times | | **Failed** each time: engines hung on both sides, and epochs did not close. |
| A planted bug: seeds are not folded | Hostile clients | | **Failed**, as it should. The checkers' replays differed from each other, so those challenges got no verdict. |
| Ambiguous schemas rejected | Hostile clients | 15,368 | Passed |
| Ambiguous schemas rejected | Failing engines, twice | 3,074 and 3,246 | Passed |

## What it found

No run gave a mismatch, a missed reveal or a wrong receipt. All three faults stopped the service or the verdicts.

1. **`{"minLength": 5, "maxLength": 2}` stops llama.cpp**, and so does the pattern `a{3,1}`. The count of optional repetitions underflows, and the server allocates about 250 MB a second.
   The adapter now rejects such schemas.
2. **A gateway kept using a server whose model had hung**, because the server still answered `/v1/models`. The earlier test paused the whole process, which stops that too.
   A server that fails an exchange must now give the known answers again. It stays in service until it fails them.
3. **An ambiguous schema hangs the checkers' engines too.** With a recursive union of 16 kinds of array, the first tokens come at once, and the fifth does not come in 12 s.
   The answer has text, so it is sampled, and each replay hangs another engine. With 2 rivals the delay grows slowly, and the replay got through. With 60, the answer was not among the samples.
   So our first two tries passed, and we nearly took the attack for harmless.

| For the third, we could | But |
|---|---|
| Restart engines that give no token for 40 s | We tried it. The checkers retry the replay, which hangs the new engine, and epochs still did not close. |
| End a replay at the cut with `max_tokens` | Not tried. The tokens before the cut can be slow enough, and the operator's engine still hangs. |
| **Reject schemas whose unions can multiply to more than 256 readings** | It also rejects a recursive union of two kinds of object that a member would tell apart. |

The checks know the two ways that we found. Another input that hangs an engine would again accuse nobody, but it would leave challenges without a verdict, and those count as bad in the bound.

## Runs before the plugin and the faster llama.cpp

| Engine | Model | Largest batch | Distinct answers that were sampled | Mismatches |
|---|---|---|---|---|
| vLLM, without the plugin | the test model | 16 | 3,479 | 0 |
| vLLM, without the plugin | SmolLM2 | 1 | 1,009 | 0 |
| llama.cpp, unchanged | the test model | 16 | 3,074 | 0 |
| llama.cpp, unchanged | SmolLM2 | 16 | 1,045 | 0 |

Neither run on vLLM ended in a clean pass: one was stopped during its last step, and the other outlasted its receipts. [A shorter one has passed](bugs/vllm-soak-never-passed.md).
