# A long unstreamed answer never reached Node's fetch

**Found by** an independent run of real clients.

**How it showed.** An answer took 310 s. The link sent nothing meanwhile, and Node's `fetch` gave up at 300 s, as OpenAI's and Vercel's libraries do with it.

**Cause.** Only streams were kept alive. An unstreamed answer has its receipt in a header, so its headers cannot go early.

**Fix.** A request with `Sec-Fetch-Mode`, which every `fetch` sends, gets `102 Processing` every four minutes. That is on the tap's own clock, and at a tick under a schedule.
Other clients get none, since some take that status for the response.

**A mistake in the first fix.** It took a request for direct unless a header named a proxy. The guide's metering nginx sends no such header. An independent test showed that it passed the true response on as the body of the 102, and **billed nothing**.
No release had that. The connection must now have named a protocol in its TLS handshake, as Node does and nginx does not, and the request must not be metered.

**What remains.** We tried Node against a small server, with a timeout of 2.5 s and an interim response each second.

| Node, and its undici | HTTP/1.1 | HTTP/2 |
|---|---|---|
| 20, with 6.24 | Waits | Does not offer it |
| 24, with 7.30 | Waits | Does not offer it |
| 26, with 8.10 | Waits | **Gives up** |
| 26.15, with 8.14 | **Gives up** | Not tried |

Over HTTP/2 undici uses the stream's own timer. By Node's source, of the frames that a server may send, only DATA and an obsolete PRIORITY restart that. DATA must follow the status and the headers.
The receipt would then have to be a trailer, which `fetch` cannot read, and a refusal could have no status. Node [now gets HTTP/1.1](../todays-clients.md#node-and-http2), but since undici 8.14 only a final status restarts that timer too, and a redirect would lose its way behind a balancer. So [the guide](../../docs/use/clients.md) says to stream such answers.

**Test.** `TestOnlyADirectFetchHearsEveryFourMinutesThatItsAnswerIsBeingMade`.
