"""Measures a card's best bare product in each number format, and how near each kernel of idlegpu.py comes to int8's.

It changes none of the card's settings. With no card it runs at tiny sizes, and its figures mean nothing.
"""

import time
import traceback
from collections.abc import Callable, Iterable

import torch

import idlegpu
from idlegpu import DEVICE, SHAPE

CARD = DEVICE == "cuda"
SECONDS = 2.0 if CARD else 0.01  # long enough for the power limit to bind

if CARD:
    import pynvml

    pynvml.nvmlInit()


def joules() -> float:
    return pynvml.nvmlDeviceGetTotalEnergyConsumption(pynvml.nvmlDeviceGetHandleByIndex(0)) / 1e3 if CARD else 0


def report(what: object, rate: Callable[[], float], best: float = 0) -> float:
    """Prints a rate with the power that it took. One that fails counts as 0, so that the others are still tried."""
    try:
        began, energy = time.monotonic(), joules()
        measured = rate()
        watts = (joules() - energy) / (time.monotonic() - began)
    except Exception:
        traceback.print_exc()
        return 0
    share = f", {measured / best:.1%} of the best bare product" if best else ""
    print(f"{what}: {measured:.4g} multiply-adds a second{share}, at {watts:.0f} W", flush=True)
    return measured


def sustained(product: Callable[[], object], multiply_adds: int) -> float:
    wait = torch.cuda.synchronize if CARD else lambda: None
    product()
    wait()
    began, done = time.monotonic(), 0
    while not done or time.monotonic() - began < SECONDS:
        for _ in range(30):
            product()
        wait()
        done += 30
    return done * multiply_adds / (time.monotonic() - began)


def bare_products() -> float:
    """Returns the best int8 rate on random entries. Zeros draw less power, and so show what its limit costs."""
    rows, width, best = SHAPE["rows"], SHAPE["width"], 0.0
    for m, n, most in (rows, width, 128), (width, width, 128), (width, 2 * width, 128), (rows, width, 0):
        x, w = (torch.randint(-most, max(most, 1), (k, n), dtype=torch.int8, device=DEVICE) for k in (m, n))
        name = f"int8, {m} x {n}, {'random' if most else 'zeros'}"
        rate = report(name, lambda: sustained(lambda: torch._int_mm(x, w.t()), m * n * n))
        best = max(best, rate * (most > 0))
    return best


def other_formats() -> None:
    rows, width, one = SHAPE["rows"], SHAPE["width"], torch.ones((), device=DEVICE)
    for dtype in torch.bfloat16, torch.float16, torch.float8_e4m3fn:
        x, w = (torch.randn(k, width, device=DEVICE).to(dtype) for k in (rows, width))

        def product() -> torch.Tensor:
            if dtype.itemsize > 1:
                return x @ w.t()
            return torch._scaled_mm(x, w.t(), one, one, out_dtype=torch.bfloat16, use_fast_accum=True)

        report(dtype, lambda: sustained(product, rows * width * width))


def tune(steps: Iterable[idlegpu.Step], best: float) -> None:
    """Times whole units by each step that gives the right bits, and then the fastest for longer."""
    rates = {}
    for step in steps:
        try:
            if idlegpu.same_bits(step):
                rates[step] = report(step, lambda: idlegpu.idle_rate(SHAPE, step, SECONDS), best)
        except Exception:
            traceback.print_exc()
    step = max(rates, key=rates.__getitem__)
    report(f"FASTEST, {step}", lambda: idlegpu.idle_rate(SHAPE, step, 5 * SECONDS), best)


if __name__ == "__main__":
    print(torch.cuda.get_device_name() if CARD else "NO CARD: these figures mean nothing", SHAPE, flush=True)
    int8 = bare_products()
    other_formats()
    tune([idlegpu.step_by_cublas, *idlegpu.TILINGS], int8)
