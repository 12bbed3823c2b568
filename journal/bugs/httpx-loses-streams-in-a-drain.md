# httpx lost its open streams if it began another during a drain

**Cause.** The tap sent a graceful GOAWAY. Python's `h2` takes any GOAWAY for the end of the connection.

**Fix.** Any connection is dismissed when its last stream ends, with the id of that stream, so a request that crosses the frame is sent again. A client is dismissed sooner only if its `User-Agent` does not say Python. To wait for every client would keep a busy proxy's connection until its streams were cut.

**Cost.** A Python client whose connection is never idle stays until the drain ends, as every client did at f980cadb.

These ways to move it were weighed against httpcore's source, and none was built.

| Option | What goes wrong |
|---|---|
| Refuse new streams, or answer 503 | The caller gets an error, and a retry uses the same connection |
| Lower the limit on streams | httpcore waits for places while it holds its read lock, so the open streams hang |
| Leave new streams unanswered until the old ones end, and then send GOAWAY | Every new request stalls, perhaps for minutes. Those that are queued behind its 100 streams then fail, as does an old stream whose end another thread has read |

**Test.** `TestHTTPXKeepsItsStreamsThroughADrainAndThenLeaves`, in `test/clients`. [The last option was built later](busy-httpx-is-cut-by-a-drain.md).
