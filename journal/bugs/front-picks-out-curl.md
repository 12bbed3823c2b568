# A front could tell probes from curl

**Found by** a reading of [the fix for other libraries](front-picks-out-probes.md).

**How it showed.** A probe that named curl had Go's TLS handshake. So a front could answer every true curl itself, and coverage would hold.

**Cause.** The imitated libraries all speak HTTP/1.1. curl offers HTTP/2, which package http chooses only over its own TLS.

**Fix.** Such a probe has curl's captured handshake. Its customer has a transport for each version of HTTP, and the connection goes to the one that the link chose.
Package http still runs HTTP/2 and reads the response, so resets, limits and odd answers are judged as before. Its frames are rewritten on their way out: the settings, the windows, the headers' order and coding, and the size of frames.
Both orders of `Authorization` and `Content-Type` are sent, since curl keeps that of its arguments.

| Option | Why not |
|---|---|
| curl's handshake, with only HTTP/1.1 offered | The handshake would still differ, in its list of protocols. |
| curl's handshake, and Go's HTTP/2 | The settings and the order of `:path` and `:authority` give Go away, before the request is whole. |
| An HTTP/2 client of our own | It would read what a hostile link sends, and every new kind of error could accuse an honest one. |

**What the comparison with the real curl showed.** The first version failed it in 22 runs of 40 under the race detector. If the server's settings came before the request left, Go repeated the size of the table of headers, and curl does not.
Go also begins a connection with short TLS records, so that is now off for every library. A file's own headers now go before the length.

**On real processes.** A front answered whoever had the real curl's handshake. Before, none of 398 probes met it, and coverage held. Now 160 of 495 did, and coverage was violated.
With only curl's probes, coverage held at a bare tap, behind HAProxy, and behind nginx with TLS 1.2 and 1.3.

**Cost.** 200 lines. curl has two entries among the libraries, and so about twice its share of the probes. The version is Debian 12's, 7.88.1. [Other versions and options](../probes-as-customers.md) remain a limit, as for every library.

**Test.** `TestAProbeThatNamesCurlSendsWhatCurlDoes` compares the handshake's lists, and each TLS record up to the request's end, with the real curl's, in both versions of HTTP. It leaves out when the settings are acknowledged.
`TestAProbeThatNamesCurlDoesNotShakeHandsLikeGo` needs no curl. `TestCurlsProbesPassEveryHonestFront` and `TestCurlsProbeThatIsCutOffAccusesNobody` test the other side. All are in `internal/checker`.
