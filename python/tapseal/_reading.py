"""Reads a response's body ahead of a slow program.

Receipts make a stream three times as large, so a tap would otherwise cut off a program that it serves well without them.
Reading ahead takes only what has arrived. A thread that waited on the connection would keep the program from closing it safely.
"""

import asyncio
import threading
import time
from collections import deque
from collections.abc import AsyncIterator, Iterator
from contextlib import suppress

import httpx2

from ._exchange import MAX_RESPONSE

# What has arrived may not be a whole part, and a quick program must not wait for the rest of that.
BUSY_FOR = 0.1  # the seconds that a program may take in all, before the next reading ahead
LOOK_EVERY = 0.5  # how often a helper looks whether the program has stopped taking parts


class Parts:
    """What both readers share. While the program has a part, a helper may use it, under the reader's lock."""

    def __init__(self, source: httpx2.Response):
        self._source = source
        self._is_stream = source.headers.get("Content-Type", "").startswith("text/event-stream")
        self._parts: deque[bytes] = deque()
        self._size = 0
        self._begun = self._ended = False
        self._failure: Exception | None = None  # comes after the parts
        self._handed: float | None = None  # when the program got the part that it still has
        self._busy = 0.0  # the seconds that it has taken since the last reading ahead

    def _begin(self) -> None:
        if self._begun:  # OpenAI's library tries to drain a stream after its last event.
            raise httpx2.StreamConsumed
        self._begun = True

    def _add(self, part: bytes | None) -> None:
        if part is None:
            self._ended = True
        else:
            self._parts.append(part)
            self._size += len(part)

    def _hand_over(self) -> bytes:
        part = self._parts.popleft()
        self._handed = time.monotonic()
        return part

    def _take_back(self) -> None:
        assert self._handed is not None
        self._busy, self._handed = self._busy + time.monotonic() - self._handed, None

    def _has_arrived(self) -> bool:
        connection = self._source.extensions.get("network_stream")
        return not self._ended and self._size <= MAX_RESPONSE and connection is not None and bool(connection.get_extra_info("is_readable"))

    def _program_must_read(self) -> bool:
        if not self._parts:
            return not self._ended
        if self._busy >= BUSY_FOR and not self._has_arrived():
            self._busy = 0
        return self._busy >= BUSY_FOR

    def _helper_must_read(self) -> bool:
        return self._handed is not None and time.monotonic() - self._handed >= LOOK_EVERY and self._has_arrived()


class Reader(Parts):
    """Its helper is a thread."""

    def __init__(self, source: httpx2.Response):
        super().__init__(source)
        self._lock = threading.Lock()
        self._helped = self._stopped = self._closing = False

    def __iter__(self) -> Iterator[bytes]:
        self._begin()
        source = self._source.iter_bytes()
        if self._is_stream:
            with suppress(RuntimeError):  # no thread can be started
                threading.Thread(target=self._help, args=[source], daemon=True).start()
                self._helped = True
        try:
            while self._parts or not self._ended:
                while self._program_must_read():
                    self._read(source)
                if self._parts:
                    yield self._hand_over()
                    with self._lock:
                        self._take_back()
        finally:
            self._stopped = True
        if self._failure:
            raise self._failure

    def _read(self, source: Iterator[bytes]) -> None:
        try:
            self._add(next(source, None))
        except Exception as error:
            self._ended, self._failure = True, error

    def _help(self, source: Iterator[bytes]) -> None:
        while not self._ended and not self._stopped:
            time.sleep(LOOK_EVERY)
            with self._lock:
                while not self._stopped and self._helper_must_read():
                    self._read(source)
        if self._closing:
            self.close()

    def close(self) -> None:
        """Never waits, since the garbage collector may call it in the middle of the helper's read. The helper then closes."""
        self._closing = self._stopped = True
        if not self._helped:
            self._source.close()
        elif self._lock.acquire(blocking=False):
            try:
                self._source.close()
            finally:
                self._lock.release()


class AsyncReader(Parts):
    """Its helper is a task, if the program uses asyncio."""

    def __init__(self, source: httpx2.Response):
        super().__init__(source)
        self._lock = asyncio.Lock()
        self._helper: asyncio.Task[None] | None = None

    async def __aiter__(self) -> AsyncIterator[bytes]:
        self._begin()
        source = self._source.aiter_bytes()
        if self._is_stream:
            with suppress(RuntimeError):  # the event loop is of another kind
                self._helper = asyncio.get_running_loop().create_task(self._help(source))
        try:
            while self._parts or not self._ended:
                while self._program_must_read():
                    await self._read(source)
                if self._parts:
                    yield self._hand_over()
                    async with self._lock:
                        self._take_back()
        finally:
            self._stop()
        if self._failure:
            raise self._failure

    async def _read(self, source: AsyncIterator[bytes]) -> None:
        try:
            self._add(await anext(source, None))
        except Exception as error:
            self._ended, self._failure = True, error

    async def _help(self, source: AsyncIterator[bytes]) -> None:
        while not self._ended:
            await asyncio.sleep(LOOK_EVERY)
            async with self._lock:
                while self._helper_must_read():
                    await self._read(source)

    def _stop(self) -> None:
        if self._helper:
            self._helper.cancel()

    async def aclose(self) -> None:
        self._stop()
        async with self._lock:
            await self._source.aclose()
