"""Begins each stream before it reads the last one's end, until its draining server sends it away."""

import sys

import httpx

body = {"model": "nano", "stream": True, "messages": [{"role": "user", "content": "Hello"}]}
client = httpx.Client(headers={"Host": "balancer"}, base_url=sys.argv[1], http1=False, http2=True, timeout=60)


def begin() -> httpx.Response:
    return client.send(client.build_request("POST", "/v1/chat/completions", json=body), stream=True)


stream = begin()
try:
    while True:
        last, stream = stream, begin()
        assert last.read().endswith(b"[DONE]\n\n")
except httpx.ConnectError:
    pass  # It has left its connection, and found the port closed.
except (httpx.RemoteProtocolError, httpx.NetworkError) as error:
    sys.exit(f"the client stayed until it was cut: {error!r}")
