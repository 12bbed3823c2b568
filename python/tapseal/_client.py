"""HTTP clients that let no byte of an answer through until a receipt has been verified for it."""

import inspect
import re
import secrets
import time
import weakref
from collections import deque
from collections.abc import AsyncIterator, Callable, Iterator
from contextlib import suppress
from typing import Any, TypedDict

import httpx2
from anyio import to_thread

from ._accord import Accord
from ._console import Console
from ._exchange import MAX_RESPONSE, Exchange, missing_receipt

OnVerified = Callable[[dict[str, str]], object]


class Checking:
    """What Client and AsyncClient share."""

    def __init__(self, console: str, accord_id: str, *, on_verified: OnVerified | None = None, **options: Any):
        """Fetches the accord, and raises if it cannot. This blocks, also for an AsyncClient.

        console is the address of the office's console. accord_id is the accord's identity, from somebody whom you trust.
        To accept any of an operator's sites, give the address of the office's register, and the roster's identity.

        on_verified is given each exchange that has ended and passed. Saved as a line of JSON, that is the input of the command
        "tapseal receipt verify", which fetches proofs. For an AsyncClient it may be asynchronous.

        The other options are those of httpx2's clients. Only verify, proxy and trust_env also apply to the console.
        """
        self._console = Console(console, accord_id, {name: options[name] for name in ("verify", "proxy", "trust_env") if name in options})
        self._on_verified = on_verified
        options.setdefault("limits", httpx2.Limits(max_connections=1000, max_keepalive_connections=100))  # as in OpenAI's own client
        super().__init__(**options)

    def _checked(
        self,
        request: httpx2.Request,
        response: httpx2.Response,
        sent: float,
        known: Accord | None,
    ) -> httpx2.Response:
        """Returns a copy of an unread response, whose body is verified as it is read. Errors and the list of models have no receipt."""
        lists_models = request.method == "GET" and re.search(r"/v1/models(/|$)|/health$", request.url.path)
        if response.status_code >= 400 or (response.status_code == 200 and lists_models):
            return response
        if response.status_code != 200:
            raise missing_receipt()
        headers = response.headers.copy()
        streamed = headers.get("Content-Type", "").startswith("text/event-stream")
        headers["Content-Type"] = "text/event-stream" if streamed else "application/json"  # no receipt covers a charset
        headers.pop("Content-Length", None)
        headers.pop("Content-Encoding", None)
        receipt, leases = headers.get("Tapseal-Receipt", ""), headers.get("Tapseal-Lease", "")
        exchange = Exchange(self._console, known, request.url.path, request.content, sent, streamed, receipt, leases)
        body = VerifiedBody(response, exchange, self._on_verified)
        checked = httpx2.Response(200, headers=headers, stream=body, request=request, extensions=response.extensions)
        body.owner = weakref.ref(checked)
        return checked


def with_nonce(request: httpx2.Request) -> httpx2.Request:
    """Puts 64 random spaces and tabs after the brace that opens a body, unless it has them already.

    They mean nothing in JSON, but a receipt binds them, so no earlier answer to the same request can pass.
    """
    start = re.match(rb"\s*\{(?![ \t]{64})", request.content)
    if not start:
        return request
    content = start[0] + bytes(secrets.choice(b" \t") for _ in range(64)) + request.content[start.end() :]
    headers = request.headers.copy()
    headers.pop("Content-Length", None)
    headers.pop("Transfer-Encoding", None)
    return httpx2.Request(request.method, request.url, headers=headers, content=content, extensions=request.extensions)


def sending(request: httpx2.Request, options: dict[str, Any]) -> dict[str, Any]:
    """Asks for a receipt with every release, so that a stream still streams, and returns the options to send the request with."""
    request.headers["Tapseal-Receipts"] = "every-release"
    return options | {"stream": True, "follow_redirects": False}  # a redirect could lead to the one path that is not checked


class Client(Checking, httpx2.Client):
    """The http_client of an openai.OpenAI. A call raises ReceiptError before it shows any text that has no valid receipt."""

    def send(self, request: httpx2.Request, *, stream: bool = False, **options: Any) -> httpx2.Response:
        request.read()
        request = with_nonce(request)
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
        request = with_nonce(request)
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


class HTTPClients(TypedDict):
    http_client: Client
    http_async_client: AsyncClient


def http_clients(console: str, accord_id: str, *, on_verified: OnVerified | None = None, **options: Any) -> HTTPClients:
    """Returns both clients, as in LangChain's ChatOpenAI(**http_clients(...)). It takes the arguments of Client.

    LangChain makes its own client for whichever it is not given, and the answers to that one go unchecked.
    """
    return {
        "http_client": Client(console, accord_id, on_verified=on_verified, **options),
        "http_async_client": AsyncClient(console, accord_id, on_verified=on_verified, **options),
    }


class ReadAhead:
    """Gives a response's body part by part, and takes in all that has arrived whenever its program has been busy for a while.

    Receipts make a stream three times as large, so a tap would otherwise cut off a slow program that it serves well without them.
    There is no thread, since a connection cannot safely be closed while one reads from it.
    """

    def __init__(self, source: httpx2.Response):
        self._source = source
        self._parts: deque[bytes] = deque()
        self._size = 0
        self._busy = 0.0  # the seconds that the program has taken since the last reading ahead
        self._ended = False
        self._failure: Exception | None = None  # comes after the parts

    def __iter__(self) -> Iterator[bytes]:
        source = self._source.iter_bytes()
        while self._parts or not self._ended:
            while self._wants_more():
                try:
                    self._add(next(source, None))
                except Exception as error:
                    self._ended, self._failure = True, error
            if self._parts:
                handed = time.monotonic()
                yield self._parts.popleft()
                self._busy += time.monotonic() - handed
        if self._failure:
            raise self._failure

    async def __aiter__(self) -> AsyncIterator[bytes]:
        source = self._source.aiter_bytes()
        while self._parts or not self._ended:
            while self._wants_more():
                try:
                    self._add(await anext(source, None))
                except Exception as error:
                    self._ended, self._failure = True, error
            if self._parts:
                handed = time.monotonic()
                yield self._parts.popleft()
                self._busy += time.monotonic() - handed
        if self._failure:
            raise self._failure

    def _wants_more(self) -> bool:
        if self._ended or not self._parts:
            return not self._ended
        if self._busy < 0.1:  # What has arrived may not be a whole part, and a quick program must not wait for the rest of that.
            return False
        connection = self._source.extensions.get("network_stream")
        if self._size <= MAX_RESPONSE and connection is not None and connection.get_extra_info("is_readable"):
            return True
        self._busy = 0
        return False

    def _add(self, part: bytes | None) -> None:
        if part is None:
            self._ended = True
        else:
            self._parts.append(part)
            self._size += len(part)


class VerifiedBody(httpx2.SyncByteStream, httpx2.AsyncByteStream):
    def __init__(self, source: httpx2.Response, exchange: Exchange, on_verified: OnVerified | None):
        self._source, self._exchange, self._on_verified = source, exchange, on_verified
        self.owner: Callable[[], httpx2.Response | None] = lambda: None  # the response whose body this is

    def __iter__(self) -> Iterator[bytes]:
        for data in ReadAhead(self._source):
            yield self._exchange.feed(data)
        last = self._exchange.end()
        if inspect.isawaitable(self._report()):
            raise TypeError("on_verified is asynchronous, and only an AsyncClient can await it")
        yield last

    async def __aiter__(self) -> AsyncIterator[bytes]:
        # A check runs in a thread, because it may have to wait for the console.
        async for data in ReadAhead(self._source):
            yield await to_thread.run_sync(self._exchange.feed, data)
        last = await to_thread.run_sync(self._exchange.end)
        reported = self._report()
        if inspect.isawaitable(reported):
            await reported
        yield last

    def _report(self) -> object:
        """Comes before the last bytes, at which a program may stop reading."""
        if self._on_verified and (saved := self._exchange.saved()):
            return self._on_verified(saved)
        return None

    def close(self) -> None:
        self._source.close()
        self._note_elapsed()

    async def aclose(self) -> None:
        await self._source.aclose()
        self._note_elapsed()

    def _note_elapsed(self) -> None:
        if owner := self.owner():
            with suppress(RuntimeError):  # A transport that gives a whole response does not time it.
                owner.elapsed = self._source.elapsed
