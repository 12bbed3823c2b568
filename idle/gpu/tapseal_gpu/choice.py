"""Chooses the kernel for this card. A wrong result would count against the operator, and a slow one earns less."""

import json
import time
from collections.abc import Callable, Sequence
from pathlib import Path

from . import card, kernels, unit

# The accord's default unit for GPUs, or one that the interpreter can finish.
USUAL = unit.Task(32768, 8192, 32, "00" * 32, 1024) if card.REAL else unit.Task(128, 64, 1, "00" * 32, 128)
SECONDS = 0.5 if card.REAL else 0.0  # for timing each kernel


class NoKernel(RuntimeError):
    pass


def known_answers() -> dict[unit.Task, str]:
    """Returns those of docs/spec/idle.md, and larger ones up to the default unit. The Go worker computed them."""
    known = {}
    for line in Path(__file__).with_name("known.jsonl").read_text("utf-8").splitlines():
        members = json.loads(line)
        result = members.pop("result")
        known[unit.Task(**members)] = result
    return {task: result for task, result in known.items() if card.REAL or task.multiply_adds() < 10**8}


def rate(runner: unit.Runner) -> float:
    """Returns the multiply-adds in a second of whole units."""
    runner.result(USUAL)  # compiles it, and warms the card
    began, done = time.perf_counter(), 0
    while not done or time.perf_counter() - began < SECONDS:
        runner.result(USUAL)
        done += USUAL.multiply_adds()
    return done / (time.perf_counter() - began)


def fastest(say: Callable[[str], object], steps: Sequence[kernels.Step] = ()) -> unit.Runner:
    """Times each step, and returns a runner with the fastest that gives all the known answers.

    The runner then holds the memory for the default unit.
    """
    rates = {}
    for step in steps or kernels.steps():
        try:
            rates[step] = rate(unit.Runner(step))
            say(f"{step}: {rates[step]:.4g} multiply-adds a second")
        except Exception as error:  # noqa: BLE001 (each compiler and library has its own way to refuse a card)
            say(f"{step} does not run: {error}")
    known = known_answers()
    for step in sorted(rates, key=rates.__getitem__, reverse=True):
        try:
            runner = unit.Runner(step)
            if all(runner.result(task) == result for task, result in known.items()):
                say(f"Idle work uses {step}, which gave all {len(known)} known answers.")
                return runner
            say(f"{step} gives a wrong answer")
        except Exception as error:  # noqa: BLE001
            say(f"{step} does not run: {error}")
    raise NoKernel("no kernel of idle work gives the known answers on this card; the lines above say why")
