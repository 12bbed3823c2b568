# One connection for all of a server's streams

**The problem.** Behind a real engine, a gateway of 0.2.0 spent about 36 µs on each token, and vLLM's API process about 255. Most of that is the same work on both sides:
a socket, a system call and 540 bytes of JSON for each token. One process of vLLM could therefore pass on at most 3,900 tokens a second.

**The decision.** The plugin sends all of a gateway's streams on one connection, in one message for each step, and writes a usual token in about 60 bytes. [The format](../docs/spec/streams.md).
