# Making probes look like customers

**The problem.** A front that can pick out probes can pass only those to the tap. It could do so with one line: every probe had Go's TLS handshake, Go's order of headers, a new connection, sorted members, at most 16 tokens, and none of the fields that customers use. Four such fronts each left coverage holding. The first three signs gave away even the probes of a secret `--probes` file.

| Option | Why not, or why |
|---|---|
| Run the real libraries | Exact, but a checker would need Python and Node, and could not read a connection's exporter value or judge a garbled response. |
| Random handshakes | A front would list the real libraries' handshakes, and bypass only those. |
| **Replay each library's captured handshake, with uTLS, and write its headers** | Chosen. Package http still keeps the connections and reads the responses, so every rule about odd responses is as before. |
| After a probe, send more on its connection | That changes the number of probes, from which readers bound how much traffic was only probes, in old periods too. |
| **Let the next probe use the last one's connection, half of the time** | Chosen. Probes stay a Poisson process. A connection is kept for five seconds, as the libraries do, so none is lost unnoticed in a firewall. |

curl also speaks HTTP/2, so [its frames are imitated too](bugs/front-picks-out-curl.md).

Options are added to a request only if the tap's own parser and check of features take them. Probes are as large as customers' requests only where they are rare: with epochs of ten minutes or more.

**What it costs.** One more library, in the checker alone. While a tap runs, something that takes over only new connections is seen a probe or two later.

**What no design removes.** The source is public, so made-up text and tokens can always be recognised; that needs a secret file. A front can also bypass only what no probe imitates: another library or version, a customer that it knows, or the hundredth request of a connection. At one probe a minute, one in about 40 uses an old connection.

**Test.** `TestAFrontCannotPickOutProbes`, in `test/coverage`. `TestAProbeHasItsLibrarysHandshakeAndKnowsItsTapOnAnOldConnection` and `TestBuiltInProbesUseTheFieldsThatCustomersDo`, in `internal/checker`.
