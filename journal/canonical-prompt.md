# The canonical prompt

**The problem.** A request's messages, tools and schemas are committed as bytes, which an engine reads and which a client must rebuild to check its receipt.
So the form has to hold everything that a chat template can read, be simple enough to write again in JavaScript, and cost the tap no more than the
binary form of version 1 did. [formats.md](../docs/spec/formats.md#the-prompt) has the result.

| Option | Why not, or why |
|---|---|
| The client's own bytes | Each dialect would reach the engine differently, and the engine would choose the defaults. Not built. |
| RFC 8785 for the whole object | It sorts members and respells numbers. A template prints a tool's parameters as they come, so the model would read something else than the client wrote. Not built. |
| **A fixed order where the API defines the members, and the client's order inside schemas** | Chosen. Strings are as in RFC 8785, which is what `JSON.stringify` writes. |

A string with no `\u` or `\/` escape is already canonical, so the tap copies it from the request without decoding it. Parts that are all text become one string,
because the chat template that we test with adds a message's content to other strings, and cannot take a list.

In a stream, each event gets a chunk of its own. One chunk could hold both reasoning and content, but its members have no order, and the order is in the hash.

## What it costs

The machine, with 32 cores of an AMD EPYC, was so busy that timings of one binary differed by half. So these are instructions for each operation: the difference between
runs of 2,000 and 12,000 iterations of the test binary of `core/openai`, under `valgrind --tool=cachegrind`, with `GOMAXPROCS=1 GODEBUG=asyncpreemptoff=1`.
Version 1 had no `BenchmarkRelease`, so the same loop was written for it.

| Benchmark | Version 1 | Version 2 |
|---|---|---|
| `ParseRequest`, 4.5 KB | 78,800 | 78,400 |
| `Release/token`, 5 bytes | 593 | 499 |
| `Release/answer`, 840 bytes | 3,580 | 4,210 |

**A wrong guess.** We expected the copying to make parsing clearly cheaper. It did not: about 60% of the time is the JSON library validating the string, and that did not change.

Sending every token through the general decoder of events made it slower than before. A shortcut for text without markers brought it to 682 instructions, and one for short,
plain ASCII to the figure above. A longer piece still pays for one more pass, which looks for markers.
