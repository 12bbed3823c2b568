"""Tests that a slow program does not keep a server waiting."""

import asyncio
import socket
import threading
import unittest

import httpx2
from tapseal._client import VerifiedBody

PART, PARTS = b"x" * (16 << 10), 2048  # far more than the kernel buffers


class Unchecked:
    def feed(self, data):
        return data

    def end(self):
        return b""


class SlowProgramTest(unittest.TestCase):
    def setUp(self):
        listener = socket.create_server(("127.0.0.1", 0))
        self.addCleanup(listener.close)
        self.url = f"http://127.0.0.1:{listener.getsockname()[1]}"
        self.sent, self.taken = threading.Event(), 0
        threading.Thread(target=self.serve, args=[listener], daemon=True).start()

    def serve(self, listener):
        """Sends the parts, and then breaks off."""
        with listener.accept()[0] as connection:
            request = b""
            while not request.endswith(b"\r\n\r\n"):
                request += connection.recv(4096)
            connection.sendall(b"HTTP/1.1 200 OK\r\nTransfer-Encoding: chunked\r\n\r\n" + b"%x\r\n%s\r\n" % (len(PART), PART) * PARTS)
            self.sent.set()

    def take(self, data):
        self.taken += len(data)
        if not self.sent.wait(0.05):
            self.assertLess(self.taken, len(PART) * PARTS / 4, "the server is still waiting")

    def test_a_client_reads_ahead_and_keeps_a_failure_for_the_end(self):
        client = httpx2.Client(timeout=120, trust_env=False)
        with client, client.stream("GET", self.url) as response, self.assertRaises(httpx2.RemoteProtocolError):
            for data in VerifiedBody(response, Unchecked(), None):
                self.take(data)
        self.assertEqual(self.taken, len(PART) * PARTS)

    def test_an_asynchronous_client_does_too(self):
        async def read():
            async with httpx2.AsyncClient(timeout=120, trust_env=False) as client, client.stream("GET", self.url) as response:
                async for data in VerifiedBody(response, Unchecked(), None):
                    self.take(data)

        self.assertRaises(httpx2.RemoteProtocolError, asyncio.run, read())
        self.assertEqual(self.taken, len(PART) * PARTS)
