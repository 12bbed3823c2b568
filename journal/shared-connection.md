# One connection for all of a server's streams

**The problem.** Behind a real engine, a gateway of 0.2.0 spent about 36 µs on each token, and vLLM's API process about 245. Much of that was the same work on both sides:
a socket, a system call and 540 bytes of JSON for each token. One API process could pass on at most 4,000 tokens a second, and at the Accord's load those processes need far more cores than the whole audit.

**The decision.** The plugin sends all of a gateway's streams on one connection, in one message for each step, and writes a usual token in about 60 bytes. [The format](../docs/spec/streams.md).
Nothing depends on it: a request that cannot share takes a connection of its own, at once.

## What each part gains

**vLLM's API process,** in µs of its main thread for each token. This is vLLM 0.32.0 on four cores of a busy EPYC VM, with the test model and 96 streams of 211 tokens. The ways ran in turn, three times.

| | | Kept |
|---|---|---|
| Before | 240, 248, 251 | |
| The new plugin, asked in the old way | 233, 250, 260 | |
| One connection, with stock events | 210, 216, 217 | Yes |
| **And compact events** | **169, 171, 173** | Yes |
| And Python's collector run at 20,000 new objects, not 700 | 153, 151, 150 | No. It would keep garbage 28 times as long, and we did not measure that with large requests |

Of what is left, 29% is decoding the engine's messages, 24% vLLM's output processor, and 17% its loop over a chat's tokens, with the parsers. The plugin's own code is about 6%. The client in these runs was a script, and not a gateway.

**The gateway,** in µs of its whole process for each token. A whole cluster ran on four cores of an otherwise quiet EPYC VM, with the reference load and mock servers that take a step every 20 ms.
All three columns read in one loop. Every sample matched. † marks a run in which the cores were full, and the cluster lost requests.

| Streams, servers | A connection each | One connection, with stock events | **And compact events** | Our target |
|---|---|---|---|---|
| 1,000, 8 | 18.6, 21.5†, 19.3 | 9.7, 15.1, 13.6 | **11.5, 11.7, 12.2** | 10 |
| 2,000, 16 | Not run | 9.5, 10.5†, 11.2† | **8.3, 8.8†, 8.9** | 7 |
| 512, 256 | 20.4, 28.4, 29.0 | Not run | **26.4, 25.5, 24.5** | |

So the connection gains a third, and compact events about 2 µs more. With two streams to a server, sharing gains little. The first run of the first two columns found the host quieter than the others did, though it withheld no time in any.

Both targets were missed in those runs. Half an hour later we ran the last column again, on a fresh VM and with later code. It ran in turn with a gateway that has the stand-in inside, and so reads no stream at all. No request was lost.

| Streams, servers | One connection, and compact events | The stand-in inside | Our target |
|---|---|---|---|
| 1,000, 8 | **9.8, 9.3, 9.0** | 6.6, 6.7, 6.2 | 10 |
| 2,000, 16 | **7.1, 6.1, 6.9** | 4.4, 4.9, 4.1 | 7 |

One run of the six missed, by 0.1 µs. We cannot say how much of the change is the host's. Reading streams now costs 2 to 3 µs a token, and the rest is rounds, vaults and the scheduler.
In a profile on a busier machine, all reading and checking of tokens is 29%, and each request's own work in the adapter 14%. Within those, this connection's frames, its decoder and its writes are 7% of the whole.

## When it breaks

A broken connection fails hundreds of answers at once, and says nothing about any of them.

| Option | Why not |
|---|---|
| Treat each as any failed stream | An answer moves only to another server, only once, and only if it has begun. With one server, the test's 100 clients all got an error. |
| Ask again on a new shared connection | It could break again, so there would have to be a limit, and a wait for the connection. |
| **Ask the same run again, on the answer's own connection** | Chosen. |

The request names the run, so it needs no check first. If that run answers, the request did not crash it: nobody gets a strike, and the answer keeps its one move. If the connection is refused, or another run answers, the server has died.
Then the error is that of a server which has read the request, so the crash is recorded once, and its suspects are found as before.

If the server has no room for it just then, the answer moves. A break costs each answer a pause as long as it had taken, and stock events to its end. A new connection is made no sooner than 2 s later.

## Other choices

| Question | Choice | Why |
|---|---|---|
| WebSocket, HTTP/2, or a port of its own? | One HTTP/1.1 request with two endless bodies | vLLM's server has no HTTP/2. This needs no new port, certificate or library, and the gateway's loop reads such a body already. |
| Binary tokens? | Short events, within the stream's usual bytes | One path reads both kinds. Decoding them is 3% of a gateway's time. |
| Is a proxy in between? | The server compares the address that the gateway claims with the one that it sees | A header such as `Via` is optional, and proxies differ in what they do with `Connection`. The price is that a network which changes the gateway's address gets no gain. |
| The server's machine vanishes | New requests pass a connection that has been silent for 1 s since a request, and [the earlier ones leave it](bugs/vanished-server-held-new-requests.md) after 6 s | On their own connections they find that out before they are sent, as before. `TCP_USER_TIMEOUT` would have ended answers that can outlast a short partition. |
| The gateway stalls | The plugin's streams wait once 1 MiB is unsent | That is what a full socket did. Hanging up would turn a pause into a break. |
| Several API processes | No offer | The kernel gives a connection to one of them. Several connections for each gateway might serve, but we had no such server to try. |
| Which releases get compact events? | 0.32.0 and 0.36.0 | They replace four names within vLLM, and those are the releases that we can run. The code that suited the first would not have loaded on the second. Others still share the connection, if the gateway's comparison passes. |

## Wrong guesses

- **That a shared connection is only a transport.** The prototype went through any proxy. An API gateway would then have seen one request with the server's key, and none of the clients' keys or quotas.
  Our first version still made the same mistake inside vLLM, where an operator's own middleware may lie outside ours.
- **That it could stay open for ever.** When its engine dies, vLLM waits for every connection to end before it exits, so it would never have been restarted. Hence the frame `G`. With an idle connection, it exited 2.4 s after we killed its engine.
- **That the connection alone gains vLLM little.** The prototype's runs showed 5%, within their noise. It is 13%.
- **That any request on it may get compact events.** vLLM makes an unstreamed answer's log-probabilities with the same method, so the plugin decides as a stream begins.

## How it was checked

`internal/engine/shared_vllm_test.go` gives a real vLLM 72 exchanges in three ways: stock, shared, and shared with a break. They have tools, schemas, stop strings, several choices, log-probabilities, refusals and answers that earn, with and without a parser of reasoning.
All the pieces are equal, as are those of 18 exchanges on 0.36.0. Its request for embeddings is only refused, since the test model has none. Those never share a connection.

By hand, a whole cluster served 79 of 79 requests, with no mismatch, in each of four settings: over TLS; the same with the connection reset three times; with the plugin from before this change; and with the gateway of 0.2.0.
It has not run on a GPU.
