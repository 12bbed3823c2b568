"""Keeps a stream open while its server drains, and makes more requests on the same connection."""

import sys

import httpx

request = {"model": "nano", "stream": True, "messages": [{"role": "user", "content": "Hello"}]}
client = httpx.Client(headers={"Host": sys.argv[2]}, base_url=sys.argv[1], http1=False, http2=True, timeout=60)

# The first stream only keeps the server from falling idle.
with httpx.stream("POST", sys.argv[1] + "/v1/chat/completions", json=request, timeout=60):
    with client.stream("POST", "/v1/chat/completions", json=request) as first:
        while client.get("/health").status_code == 200:
            pass
        assert client.post("/v1/chat/completions", json=request).text.endswith("[DONE]\n\n")
        assert first.read().endswith(b"[DONE]\n\n")
    try:
        connection = client.get("/health").extensions["network_stream"]
    except httpx.ConnectError:
        connection = None
    assert connection is not first.extensions["network_stream"], "the client was never sent away"
    assert (connection is None) == (sys.argv[2] == "balancer"), "the port must close for a balancer, and only then"
