# The main job, and its target

**The job.** Carry each request through a tap, release no byte until it is committed and retained, and audit
so that cheating is caught and an honest operator is never accused.

**The number.** Audited requests a second at the reference load, with at most 25 ms added at p99.

## Why this number

An operator has one good argument against inspection: that it costs too much. Throughput lost to the audit is
accelerators bought for nothing, and latency added is a worse product. If both are small, the argument is gone.
Neither counts alone. Any log can be made fast by batching for a second, and any can be made prompt by idling.

"Audited" is there to keep us honest. A request counts only if its answer and its receipt were checked by the
client, with real syncs and mutual TLS, while epochs were being sealed, drawn and judged without falling behind.

Two other numbers could have been the headline.

| Candidate | Why not |
|---|---|
| Records committed a second | Every batched replicated log that was tried carries over 25 times the Accord's load ([commit-path.md](commit-path.md)). It would reward the one part that is not the bottleneck. |
| Time from seal to verdict | It matters to the office, but it is off the request path and follows 3,000 samples, not 144 million exchanges. We report it; it does not steer the design. |

## The reference load

Tapseal is sized for one inspection, which we call the Accord: a fleet of 12,000 accelerators behind 64 links, with an epoch an hour and 3,000 samples
in each. That fleet serves 40,000 requests a second. Scaling published serving figures to 12,000 accelerators gives
about the sizes of Azure's 2023 conversation trace, so we use those: prompts of 1,155 tokens on average
(p99 near 4,100), answers of 211 (p99 near 600), four bytes a token, mostly streamed, with a few tenants and links
much busier than the rest. That is 8.4 million tokens a second, and 0.8 TB of text an hour.

The load is open-loop. A closed loop slows down when the system does, and so hides exactly the stalls
that a synchronous commit could cause. [load.md](load.md) has the generator.

## Why 25 ms

A stream at 20 tokens a second shows a token every 50 ms. Half of that is a delay that no reader can see, and it is
room for two syncs, two network round trips and one short wait to fill a batch. It is *added* latency, measured against
`--bare`: our model and our HTTP server, and no audit. The model's own time is not ours to claim or excuse.

## The budget that follows

To fit the whole Accord on one 32-core machine, load generator included, a request may take 800 µs of CPU.
The stand-in model takes about 300 of those. Everything else was designed against the remainder, and the first
consequence was that nothing may be done for each token or each request if it can be done for each frame:
see [commitments.md](commitments.md) and [streaming.md](streaming.md).
