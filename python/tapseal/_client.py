"""HTTP clients that let no byte of an answer through until a receipt has been verified for it."""

import inspect
import re
import time
from collections.abc import AsyncIterator, Callable, Iterator
from typing import Any

import httpx2
from anyio import to_thread

from ._accord import Accord
from ._console import Console
from ._exchange import Exchange, missing_receipt
from ._reading import AsyncReader, Reader

OnVerified = Callable[[dict[str, str]], object]


class Checking:
    """What Client and AsyncClient share."""

    def __init__(self, console: str, accord_id: str | None = None, *, on_verified: OnVerified | None = None, **options: Any):
        """Fetches the accord, and raises if it cannot. This blocks, also for an AsyncClient.

        console is the address of the office's console. accord_id is the accord's identity, from somebody whom you trust. Without
        it the console is believed, and must be on HTTPS or loopback.

        on_verified is given each exchange that has ended and passed. Saved as a line of JSON, that is the input of the command
        "tapseal receipt verify", which fetches proofs. For an AsyncClient it may be asynchronous.

        The other options are those of httpx2's clients. Only verify, proxy and trust_env also apply to the console.
        """
        self._console = Console(console, accord_id, {name: options[name] for name in ("verify", "proxy", "trust_env") if name in options})
        self._on_verified = on_verified
        options.setdefault("limits", httpx2.Limits(max_connections=1000, max_keepalive_connections=100))  # as in OpenAI's own client
        super().__init__(**options)

    def _checked(self, request: httpx2.Request, response: httpx2.Response, sent: float, known: Accord) -> httpx2.Response:
        """Returns a copy of an unread response, whose body is verified as it is read. Errors and the list of models have no receipt."""
        lists_models = request.method == "GET" and re.search(r"/v1/models(/|$)", request.url.path)
        if response.status_code >= 400 or (response.status_code == 200 and lists_models):
            return response
        if response.status_code != 200:
            raise missing_receipt()
        headers = response.headers.copy()
        streamed = headers.get("Content-Type", "").startswith("text/event-stream")
        headers["Content-Type"] = "text/event-stream" if streamed else "application/json"  # no receipt covers a charset
        headers.pop("Content-Length", None)
        headers.pop("Content-Encoding", None)
        exchange = Exchange(self._console, known, request.content, sent, streamed, headers.get("Tapseal-Receipt", ""))
        body = VerifiedBody(response, exchange, self._on_verified)
        return httpx2.Response(200, headers=headers, stream=body, request=request, extensions=response.extensions)


def sending(request: httpx2.Request, options: dict[str, Any]) -> dict[str, Any]:
    """Asks for a receipt with every release, so that a stream still streams, and returns the options to send the request with."""
    request.headers["Tapseal-Receipts"] = "every-release"
    return options | {"stream": True, "follow_redirects": False}  # a redirect could lead to the one path that is not checked


class Client(Checking, httpx2.Client):
    """The http_client of an openai.OpenAI. A call raises ReceiptError before it shows any text that has no valid receipt."""

    def send(self, request: httpx2.Request, *, stream: bool = False, **options: Any) -> httpx2.Response:
        request.read()
        sent, known = time.time(), self._console.accord
        response = super().send(request, **sending(request, options))
        try:
            response = self._checked(request, response, sent, known)
            if not stream:
                response.read()
        except BaseException:
            response.close()
            raise
        return response


class AsyncClient(Checking, httpx2.AsyncClient):
    """Is like Client, for an openai.AsyncOpenAI."""

    async def send(self, request: httpx2.Request, *, stream: bool = False, **options: Any) -> httpx2.Response:
        await request.aread()
        sent, known = time.time(), self._console.accord
        response = await super().send(request, **sending(request, options))
        try:
            response = self._checked(request, response, sent, known)
            if not stream:
                await response.aread()
        except BaseException:
            await response.aclose()
            raise
        return response


class VerifiedBody(httpx2.SyncByteStream, httpx2.AsyncByteStream):
    def __init__(self, source: httpx2.Response, exchange: Exchange, on_verified: OnVerified | None):
        self._exchange, self._on_verified = exchange, on_verified
        self._reader, self._async_reader = Reader(source), AsyncReader(source)

    def __iter__(self) -> Iterator[bytes]:
        for data in self._reader:
            yield self._exchange.feed(data)
        last = self._exchange.end()
        if inspect.isawaitable(self._report()):
            raise TypeError("on_verified is asynchronous, and only an AsyncClient can await it")
        yield last

    async def __aiter__(self) -> AsyncIterator[bytes]:
        # A check runs in a thread, because it may have to wait for the console.
        async for data in self._async_reader:
            yield await to_thread.run_sync(self._exchange.feed, data)
        last = await to_thread.run_sync(self._exchange.end)
        reported = self._report()
        if inspect.isawaitable(reported):
            await reported
        yield last

    def _report(self) -> object:
        """Comes before the last bytes, at which a program may stop reading."""
        return self._on_verified(self._exchange.saved()) if self._on_verified else None

    def close(self) -> None:
        self._reader.close()

    async def aclose(self) -> None:
        await self._async_reader.aclose()
