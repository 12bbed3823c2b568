# One user's header made a drain fail a proxy's requests

**Found by** trying other projects' bug reports.

**How it showed.** Traefik carried all its users over one HTTP/2 connection. After one request with `Python` in its `User-Agent`, a drain made a quarter of them hang, and then fail.

**Cause.** Any request's header marked the whole connection as Python's. Such a connection gets no GOAWAY while it has a stream, and [its late streams are put off](busy-httpx-is-cut-by-a-drain.md). A proxy cannot send those again, since it has passed their bodies on.

**Fix.** Only the connection's own SETTINGS mark it.

**What is left.** httpx itself still waits in the second half of a drain, and then sends those requests elsewhere. It drops every stream at a GOAWAY, and sends a refused one again on the same connection, so any prompt answer would fail a request.

**Test.** `TestOneUsersHeaderDoesNotKeepAProxyOnADrainingServer`.
