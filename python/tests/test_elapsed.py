"""Tests that a checked response says how long it took, as any other does."""

import unittest
from unittest import mock

import httpx2
import tapseal


class ElapsedTest(unittest.TestCase):
    def test_a_checked_response_is_timed(self):
        transport = httpx2.MockTransport(lambda _: httpx2.Response(200, content=iter([b"{}"])))
        with mock.patch("tapseal._client.Console"), mock.patch("tapseal._client.Exchange") as exchange:
            exchange.return_value.feed.return_value = exchange.return_value.end.return_value = b""
            with tapseal.Client("https://office.example", "1" * 64, transport=transport) as client:
                response = client.post("https://link.example/v1/chat/completions", json={})
        self.assertGreaterEqual(response.elapsed.total_seconds(), 0)
