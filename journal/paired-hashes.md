# Two hashes at a time

**The problem.** The busiest taps set a fleet's p99, and over HTTP/2 hashing was a fifth of what a token costs one. A token takes about twelve blocks of SHA-256:

| What | Blocks |
|---|---|
| The event that the client gets, about 190 bytes | 3 |
| The leaf of its receipt | 2.3 |
| The text's hash so far, and the digest | 3.1 |
| A node in each of the frame's two trees | 4 |

Each of a block's 32 steps waits for the one before. So the processor's unit for SHA is idle half of the time, and `crypto/sha256` spends about a third more on saving and restoring its state.

**The options.** Times are for all the hashing of one token, in frames of 1,024: `go test ./core/link -bench AllHashing -cpu 1`, with the pairing as it was at 302eed98. A quiet VM of AMD EPYC cores ran each three times, in turn.

| Option | ns | Verdict |
|---|---|---|
| `crypto/sha256`, as before | 1,030, 1,048, 1,036 | |
| Copy input that completes no block, and pair only the trees' nodes | 791, 782, 832 | Needs the assembly already |
| Pair every hash | 446, 446, 454 | Built, shipped for an hour, and taken out |
| **Only copy input that completes no block** | See below | Kept |
| Fewer blocks | Not built | Seven of the twelve are in receipts, which released clients verify |
| A library | Not built | `gohashtree` takes only inputs of 64 bytes, and our nodes have 65. `minio/sha256-simd` reaches its 16 lanes only through a goroutine and channels, for long inputs |
| AVX-512 of our own, 16 at a time | Not built | Several times the assembly, and no use for the two hashes of one request |

**Why it lost.** It put about 400 lines in the tap, 90 of them assembly. We had weighed only the risk of a wrong hash, which tests against `crypto/sha256` rule out. But the tap promises its auditors that none of our code escapes the language's checks, and `TestNothingOfOursInTheTapEscapesTheLanguagesChecks` failed. The assembly takes bare pointers, and hashes strangers' bytes in the process that has the key.
By arithmetic, the gain is 0.25 cores at 2,000 paced chats a second, and 0.1 at 40,000 quick ones. And a tap now hashes while the vaults sync, so little of that time is a client's. That does not pay for an exception. The code is in [`experiments/pairedsha`](../experiments/pairedsha). Take it up again if Go's own library gains such a call.

**What else it gave.** A request is hashed twice, as it came and in its canonical form. Those two have about the same length, so they pair as well.

**Why a queue.** Calling `Add` and then `Digest` for one exchange after another gains nothing, since each step needs the last. So the tap collected 16 exchanges, and took each step for all of them.
