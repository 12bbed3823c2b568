"""Serves POST /idle for a card that has no engine. It computes one unit at a time, in the order of their arrival."""

import asyncio
import contextlib
import json
import secrets
import traceback
from collections.abc import AsyncIterator

import torch
from aiohttp import web

from . import unit

LONGEST_TASK = 1024  # in bytes


class Worker:
    """The slices run on the event loop, which answers a gateway's GET between two of them."""

    def __init__(self, runner: unit.Runner, key: str) -> None:
        self.runner = runner
        self.authorization = f"Bearer {key}".encode()
        self.turn = asyncio.Lock()
        self.broken = asyncio.Event()  # most of CUDA's errors last until the process ends

    async def compute(self, task: unit.Task) -> str:
        async with self.turn:
            with contextlib.closing(self.runner.compute(task)) as slices:
                while True:
                    try:
                        next(slices)
                    except StopIteration as end:
                        return str(end.value)
                    await asyncio.sleep(0)

    async def answer(self, request: web.Request) -> web.Response:
        given = request.headers.get("Authorization", "").encode(errors="replace")
        if not secrets.compare_digest(given, self.authorization):
            return web.Response(status=401, text="this needs the worker's key, from the gateway's --engine-key-file")
        try:
            task = unit.Task(**json.loads(await request.read()))
        except (TypeError, ValueError, RecursionError) as error:
            return web.Response(status=400, text=f"this is no task of docs/spec/idle.md: {error}")
        try:
            return web.json_response({"result": await self.compute(task)})
        except Exception as error:  # noqa: BLE001 (an error only earns nothing, but a wrong result is a mismatch)
            traceback.print_exc()
            if not isinstance(error, torch.OutOfMemoryError):
                self.broken.set()
            return web.Response(status=503, text=str(error))

    @contextlib.asynccontextmanager
    async def listening(self, host: str, port: int) -> AsyncIterator[str]:
        """Serves, and gives its URL. A task whose client hangs up is dropped."""
        app = web.Application(client_max_size=LONGEST_TASK)
        app.router.add_post("/idle", self.answer)
        http = web.AppRunner(app, access_log=None, handler_cancellation=True, shutdown_timeout=1)
        await http.setup()
        try:
            await web.TCPSite(http, host, port).start()
            yield f"http://{f'[{host}]' if ':' in host else host}:{http.addresses[0][1]}"
        finally:
            await http.cleanup()


async def serve(runner: unit.Runner, key: str, host: str, port: int) -> None:
    """Returns only once the card has failed."""
    worker = Worker(runner, key)
    async with worker.listening(host, port) as url:
        print(f"Serving idle work at {url}. Give that to a gateway's --idle-worker.")
        await worker.broken.wait()
