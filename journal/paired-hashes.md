# Two hashes at a time

**The problem.** The busiest taps set a fleet's p99, and over HTTP/2 hashing was a fifth of what a token costs one. A token takes about twelve blocks of SHA-256:

| What | Blocks |
|---|---|
| The event that the client gets, about 190 bytes | 3 |
| The leaf of its receipt | 2.3 |
| The text's hash so far, and the digest | 3.1 |
| A node in each of the frame's two trees | 4 |

Each of a block's 32 steps waits for the one before. So the processor's unit for SHA is idle half of the time, and `crypto/sha256` spends about a third more on saving and restoring its state.

**The options.** Times are for all the hashing of one token, in frames of 1,024: `go test ./core/link -bench AllHashing -cpu 1`. A quiet VM of AMD EPYC cores ran each three times, in turn.

| Option | ns | Verdict |
|---|---|---|
| `crypto/sha256`, as before | 1,030, 1,048, 1,036 | |
| Copy input that completes no block, and pair only the trees' nodes | 791, 782, 832 | Needs the assembly already |
| **Pair every hash** | **446, 446, 454** | Chosen |
| Fewer blocks | Not built | Seven of the twelve are in receipts, which released clients verify |
| A library | Not built | `gohashtree` takes only inputs of 64 bytes, and our nodes have 65. `minio/sha256-simd` reaches its 16 lanes only through a goroutine and channels, for long inputs |
| AVX-512 of our own, 16 at a time | Not built | Several times the assembly, and no use for the two hashes of one request |

**The price** is about 400 lines in the tap, 90 of them assembly, where we had wanted only libraries. Three things bound the risk. The assembly is one function with no branch on its data. Tests compare it with `crypto/sha256` for every length at every offset. And clients and checkers verify with `crypto/sha256` alone, so a wrong hash would fail the first receipt.

**What else it gives.** A request is hashed twice, as it came and in its canonical form. Those two have about the same length, so they pair as well.

**Why a queue.** Calling `Add` and then `Digest` for one exchange after another gains nothing, since each step needs the last. So a `link.Hasher` collects 16 exchanges, and takes each step for all of them.
