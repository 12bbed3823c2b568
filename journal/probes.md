# Did a broken answer come from the tap?

**The problem.** A tap that is killed leaves text with no receipt, and so does a bypass. Checkers told the two apart by excuses: the probe's age, whether the lane ended within three seconds, when its first and last bytes came, and a strict parser for every API. Taps added receipts at five and seven seconds to fit. That bred 30 bugs, 17 of them found by checking an earlier fix.

| Option | Why not, or why |
|---|---|
| The tap signs its certificate's key | The operator supplies the certificate, and so has its key. Any front could then pass for the tap. |
| The tap makes its own TLS key, and signs that | Sound, but every certificate would need a request from inside the sealed box, and cert-manager could not renew it. |
| **The tap signs each connection's exporter value** | Chosen. Only the two ends know it, whoever has the certificate. It costs one signature and about 170 bytes for each connection. Every client gets it, so a probe asks for nothing special. It is deterministic, and the operator chooses none of it. |
| Probes ask for every receipt | A front would pass only such requests to the tap. |

A connection in the clear, or through a proxy that ends TLS, cannot be signed. There every release has a receipt, for all clients alike, which triples a stream's bytes.

**A wrong guess.** Those were first ordinary receipts. But programs that take a stream's first `: tapseal-receipt` for its own had always worked on short streams, and one of our own scripts does so. So they have another name, `: tapseal-interim`, and a stream now has exactly one receipt unless it asks for more.

## What it costs

One tap served `tapseal load --rate 100 --pace 50` for 12 s, on four cores of a busy machine. The two builds ran alternately, three times each.

| | The tap's processor time, s | What it wrote, MB |
|---|---|---|
| HTTPS, before | 5.0 to 5.9 | 51 |
| HTTPS, after | 4.7 to 5.7 | 50 |
| In the clear, before | 4.5 to 5.1 | 47 |
| In the clear, after | 5.3 to 5.9 | 161 |

## What is left

- **One budget,** for a connection that is cut between a release and its receipt. The strict parsers went: a bypass could always copy the tap's form, so they kept only a careless one out of a budget of two probes.
- **Held probes.** An answer that never begins has no header, and so no signature. [Such waits are still added up](bugs/fault-ends-very-long-probes.md).
- **A signed connection is no success.** Only a receipt is looked up in the lane, which is what finds a stolen key. So a cut answer is harmless, but counts as a failed probe.

## Where an old scenario's result changed

| Scenario | Was | Is |
|---|---|---|
| Text and an error event, with no receipt | broken | odd |
| Text with no receipt, which then stalls | broken, or excused | odd |
| Unsigned text with no receipt, cut as its tap stops | excused | broken, or odd in a gap |
| A cut between the last chunk and its receipt | odd | broken, since a network can do that |
| A cut stream whose events begin like a tap's, with other members | odd | broken |
| One fault that ends waits of over `gap_budget` | broken | dark |
