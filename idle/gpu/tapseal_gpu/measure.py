"""Measures a card for an accord: its rates, and the budget that an honest operator needs. It changes no setting."""

import asyncio
import dataclasses
import math
import secrets
import time
from collections.abc import Callable

import aiohttp
import torch

from . import card, choice, server, unit

# Points of the capacity that an honest site loses outside its worker, to sampling and to results that are on their way.
MARGIN = 3
PARALLEL = 2  # the units that a gateway keeps in progress
WINDOWS = 5  # the worker's rate is that of the slowest
NO_CARD = "There is no card, so these figures mean nothing. They come from a processor, at tiny sizes."

FORMATS = {
    "int8": torch.int8,
    "fp8": torch.float8_e4m3fn,
    "bf16": torch.bfloat16,
    "fp16": torch.float16,
    "fp32": torch.float32,  # as TF32, which is faster
}


def sustained(product: Callable[[], object], seconds: float) -> float:
    """Returns the calls in a second. It must last long enough for the card's limit on power to bind."""
    product()
    card.finish()
    began, calls = time.perf_counter(), 0
    while not calls or time.perf_counter() - began < seconds:
        for _ in range(20):
            product()
        card.finish()
        calls += 20
    return calls / (time.perf_counter() - began)


def bare_rate(name: str, rows: int, width: int, seconds: float, zeros: bool = False) -> float:
    """Returns the multiply-adds in a second of PyTorch's own product in a number format."""

    def matrix(height: int) -> torch.Tensor:
        entries = torch.zeros(height, width, device=card.DEVICE)
        if not zeros:
            entries = entries.random_(-128, 128) if name == "int8" else entries.normal_()
        return entries.to(FORMATS[name])

    x, w, one = matrix(rows), matrix(width).t(), torch.ones((), device=card.DEVICE)
    products: dict[str, Callable[[], object]] = {
        "int8": lambda: torch._int_mm(x, w),
        "fp8": lambda: torch._scaled_mm(x, w, one, one, out_dtype=torch.bfloat16, use_fast_accum=True),
    }
    return sustained(products.get(name, lambda: x @ w), seconds) * rows * width**2


def bare_rates(seconds: float) -> dict[str, float]:
    """Returns the best rate of each format that the card has, among three shapes."""
    torch.set_float32_matmul_precision("high")
    rows, width, rates = choice.USUAL.rows, choice.USUAL.width, {}
    for name in FORMATS:
        try:
            shapes = (rows, width), (width, width), (width, 2 * width)
            rates[name] = max(bare_rate(name, *shape, seconds) for shape in shapes)
            print(f"{name}: {rates[name]:.4g} multiply-adds a second")
        except RuntimeError as error:
            if name != "fp8" or isinstance(error, torch.OutOfMemoryError):  # older cards lack only that
                raise
            print(f"{name} does not run: {error}")
    return rates


async def worker_rates(runner: unit.Runner, seconds: float) -> list[float]:
    """Asks the worker for units through HTTP, as a gateway does. Returns its rate in each of several windows."""
    ends: asyncio.Queue[float | Exception] = asyncio.Queue()

    async def ask(session: aiohttp.ClientSession) -> None:
        try:
            while True:
                task = dataclasses.replace(choice.USUAL, seed=secrets.token_hex(32))
                async with session.post("/idle", json=dataclasses.asdict(task), raise_for_status=True) as response:
                    await response.read()
                ends.put_nowait(time.perf_counter())
        except aiohttp.ClientError as error:
            ends.put_nowait(error)

    async def next_end() -> float:
        end = await ends.get()
        if isinstance(end, Exception):
            raise end
        return end

    key = secrets.token_urlsafe()
    async with (
        server.Worker(runner, key).listening("127.0.0.1", 0) as url,
        aiohttp.ClientSession(url, headers={"Authorization": f"Bearer {key}"}) as session,
    ):
        askers = [asyncio.create_task(ask(session)) for _ in range(PARALLEL)]
        try:
            rates, end = [], await next_end()
            for _ in range(WINDOWS):
                began, units = end, 0
                while units < PARALLEL or end - began < seconds:
                    end, units = await next_end(), units + 1
                rates.append(units * choice.USUAL.multiply_adds() / (end - began))
            return rates
        finally:
            for asker in askers:
                asker.cancel()


def waits(runner: unit.Runner) -> list[float]:
    """Returns, in order of length, how long an engine's step would have waited for each slice of a unit."""
    times, began = [], time.perf_counter()
    for _ in runner.compute(choice.USUAL):
        card.finish()
        times.append(time.perf_counter() - began)
        began = time.perf_counter()
    return sorted(times)


@dataclasses.dataclass(frozen=True)
class Terms:
    rate: int
    formats: dict[str, int]
    quiet_percent: int
    engine_percent: int

    def flags(self) -> str:
        """Returns them as flags of `tapseal accord assemble`. The budget lets the claim hold under any load."""
        budget = min(100, self.quiet_percent + self.engine_percent) / 100
        formats = " ".join(f"--format-rate {name}={rate}" for name, rate in self.formats.items())
        shares = f"--engine-percent {self.engine_percent} --policy compute.quiet_percent={self.quiet_percent}"
        return f"--rate {self.rate} {formats} {shares} --compute-budget {budget}"


def terms(bare: dict[str, float], worker: list[float], engine_percent: int) -> Terms:
    """The rate is the highest that anything reached, since a cheat could train at that. The budget is by the lowest."""
    rate = math.ceil(max(*bare.values(), *worker))
    formats = {name: math.ceil(its_rate) for name, its_rate in bare.items() if name != "int8"}
    return Terms(rate, formats, min(100, math.ceil(100 - 100 * min(worker) / rate) + MARGIN), engine_percent)


def measure(seconds: float, engine_percent: int) -> None:
    """Prints the figures. Each product is timed for so many seconds, and each window of the worker for twice that."""
    print(torch.cuda.get_device_name() if card.REAL else NO_CARD)
    seconds = seconds if card.REAL else 0
    runner = choice.fastest(print)
    bare = bare_rates(seconds)
    with_zeros = bare_rate("int8", choice.USUAL.rows, choice.USUAL.width, seconds, zeros=True)
    worker, slices = asyncio.run(worker_rates(runner, 2 * seconds)), waits(runner)
    found = terms(bare, worker, engine_percent)
    print(f"""
The worker does {min(worker):.4g} to {max(worker):.4g} multiply-adds a second.
The lower figure is {min(worker) / bare["int8"]:.1%} of the bare int8 product.
An engine's step would wait {1e3 * slices[len(slices) // 2]:.2f} ms for a slice, and {1e3 * slices[-1]:.2f} ms at worst.
On zeros, which draw less power, the bare product reaches {with_zeros / found.rate:.0%} of the rate.
Whatever is over 100% there could hide training too.

For "tapseal accord assemble --accelerators N":

    {found.flags()}

With no traffic, an honest site should leave at most {found.quiet_percent}% unexplained.
That includes {MARGIN} points for the audit's own losses. The budget adds the {engine_percent}% on which engines may run.
A cheat could train with all of that budget. Rehearse it before you agree to it: see docs/compute.md.""")
    if not card.REAL:
        print(f"\n{NO_CARD}")
    elif torch.cuda.get_device_capability() >= (10, 0):
        print("This card also has fp4, which is faster and was not measured. The rate must be at least that format's.")
