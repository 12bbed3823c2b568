# On a slow line, a drain fails a few of httpx's HTTP/2 requests

**Found by** an independent test of the fixes to closing. The last release has it too. It is open.

**How it showed.** Twelve tasks shared two `httpx.AsyncClient`s over a line of 16 Mbit/s, behind the Traefik that passes TLS through, while both taps restarted in turn. In each of four runs, 1 to 7 of 500 to 750 requests raised `RemoteProtocolError` with `ConnectionTerminated`. None did without the restarts, over HTTP/1.1, or in two runs behind HAProxy.

**Cause,** as far as one traceback shows. The tap sends GOAWAY once its kernel has the last answer, while the client is still reading and beginning requests. httpx sends a request again if it reads that frame while waiting for the response, but not if another task has read it before the request is written.

**Test.** None: the race is inside the library, and could not be made steady in the time.
