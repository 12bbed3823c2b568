# Carrying large prompts

[A later entry](agents-tail.md) replaces the figures on 32 cores.

## The problem

An agent's prompt of 270 KB took about 25 passes and 5.1 ms of processor time. The roofline, of two hops over TLS, one
parse and one hash, is 1.5 ms. Chats waited behind whole prompts on the link, and agents behind huge ones in the parser.
A tap refused agents beyond 2,260 open calls, for bodies that it no longer held.

## What each change gained

These are processor milliseconds for one call, from profiles of one link at 150 calls a second, one run each. The
machine's load was about 100 on 32 cores, so compare only the columns.

| Part | Change | Before | After |
|---|---|---|---|
| The tap reads the body | Its buffers are reused | 0.34 | 0.11 |
| It parses | The JSON library gets the document without its long strings | 0.79 | 0.48 |
| It hashes twice | None | 0.59 | 0.60 |
| It sends | Slices, whose buffers stay in the cache | 0.70 | 0.37 |
| The gateway receives | Slices. A copy was removed later | 0.34 | 0.43 |
| It hashes | The last slice has the tap's hash | 0.28 | 0 |
| It compresses the new text | DEFLATE while it is busy. The tables of zstd were never in the cache | 0.63 | 0.22 |
| It sends the shards | Every 4 ms, on all gateways' clocks | 0.36 | 0.14 |
| It cuts, and plans the recipe | None | 0.35 | 0.24 |
| The adapter to vLLM, by `BenchmarkAgentsCall` | It searches for the messages, and parses only the options | 0.69 | 0.25 |
| **In all** | | **5.1** | **2.8** |

**That is 1.9 times the roofline, and the aim was 1.5.** The second hash and retention, which the roofline leaves out,
are 0.9 ms of it. With a nonce the adapter fell from 1.21 to 0.35, and for llama.cpp from 1.43 to 0.58.
The tap allocated 1.5 MB for a call, and now 0.5.

`BenchmarkEachDialect` parses about 4 MB of a chat completion in these many milliseconds:

| | Source code | `\u` escapes | An image |
|---|---|---|---|
| Before | 9.1 | 33 | 13.5 |
| With long strings read apart | 5.8 | 10.6 | 6.4 |
| And a quicker test for blocks with no escape | 6.2 | 10.7 | 3.0 |

Each is the best of eight runs. A chat of 4.6 KB took 10.1, 10.2 and 7.1 µs.

## Choices

| Question | Chosen | The others |
|---|---|---|
| Who reads the JSON? | The library, but for long strings that are valid | A tokenizer of our own would have to get duplicate names, numbers and every error right |
| How are strings scanned? | Eight bytes at a time, in Go | [SSE2](../experiments/vectorscan) took 4.7 ms for that source code, where Go then took 6.3. It would have been the tap's only code without bounds checks |
| When is a sliced exchange numbered? | At its admission | At its last slice, gateways would see requests in order. But an operator could then read most of a prompt and hang up, with no record |
| Whose slice is next? | The one that would end first if it were alone | Shortest first can starve a huge prompt. Taking turns delays them all |
| What bounds open calls? | 4 GiB of bodies, apart from the 512 MiB for uploads | With no bound, clients could fill a gateway's memory. A tap that keeps its requests, to resume them, will need the same bound |

A gateway can take the tap's hash on trust. It only ever uses it to rebuild what that tap committed, and an opening is
still hashed from its text. A prompt can now arrive after the renewal that should cover it, so a renewal raises the
writer's bound before it looks for its exchanges. Slices go only inward, and give the operator no new choice.

## On 32 cores

The method is [the baseline's](baseline.md), with trials of 8 s. The versions did not run in turn, and the later ones
have other work on frames and polling too. Each cell has every run. Times are added ms at p99, to the first token.

| `--rate 1875 --agents 1` | Agents | The audit's cores | Stolen |
|---|---|---|---|
| The aim | 25 | 7 | |
| Before, with recipes (`1070b3b3`) | 3,577, with refusals | 18.1 | 0.3 |
| With the first table's changes | 1,222, 39 | 13.0, 12.1 | 0.2, 0.7 |
| With all (`c8038041`) | 34, 36, 32 | 11.0, 10.3, 11.1 | 0.1, 0, 0.1 |

| `--rate 8000 --agents 0.15 --huge 0.001` | Chats | Agents | Calls of 3.5 MB | Cores | Stolen |
|---|---|---|---|---|---|
| The aim | 25 | 25 | 75 | | |
| Before | 39 | 46 | 95 | 11.6 | 0 |
| With the first table's changes | 40 | 57 | 85 | 11.4 | 2.0 |
| With all | 39, 17, 20 | 46, 25.3, 29 | 203, 65, 60 | 12.1, 10.8, 11.0 | 0.2, 0.1, 0.1 |

**No run met all its aims.** With all changes, nothing was refused, and every verdict was a match. Agents alone stored
0.80 to 0.84 bytes for each new one, without drawn samples. Nothing here ran with 64 links.

**Seven cores are out of the path's reach.** Vaults take 3.9, replicas 1.8 and checkers 0.5, mostly for each frame or
sample. Without draws, those three took 4.3.

**The worst runs are a backlog of large writes.** In one, 45% of calls waited over 32 ms for their request's
confirmation, and only 3% of frames did. The trial of 1,222 ms stored twice as much. Probably the cold start, when every
prompt is new, fills the one disk that all nodes share, and text that is not yet confirmed is then stored again. That
was not proved. Vaults no longer write zeros ahead of large writes, which was not measured alone.

| Also tried, once each | Result |
|---|---|
| Letting a frame leave before its large request is confirmed | The median was 13.4 ms, against 16.2 in a run without draws. Not kept: chats would wait for that write, and a real engine is still reading by then. It is `holdUntil` left out of `retain` |
| Fixed numbers of threads | No better: 539 ms at p99 on a busy host, and for the mix's chats 115 against 21 |

## Other checks

- **10,000 open calls** of 274 KB, on real processes with one tap: all were admitted. The tap took 590 MB at most, and
  the gateway that had 7,120 of them 3.0 GB.
- **The largest opening.** `TestTheLargestExchangeIsOpenedAndMatches` draws a prompt of 8 MiB, with 8 MiB of text and
  4 MiB of metadata for a million tokens, on the fake clock. It matches. The rest of the limit of 25 MiB is for the
  leaves of a frame that no honest gateway makes. On real processes, 8 MiB with 131,072 tokens matched too, and no node
  took over 260 MB.

## Wrong guesses

- The scan in words was expected to take 4 cycles for eight bytes. Go loads each constant anew, and makes 55 instructions.
- Slices alone did not let a chat overtake, in a test with a slow link. They had all gone into the sender's buffer.
  The socket now takes only 256 KiB that it has yet to send, and the simulated network does the same.
