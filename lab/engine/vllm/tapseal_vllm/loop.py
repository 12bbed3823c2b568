"""Has the engine's own loop do idle work whenever it has no step to take.

The two then never run at once, and share one pool of threads, or one card. A request waits for at most one slice.
"""

import os
import re
import time
from concurrent.futures import Future

import msgspec
from vllm.logger import init_logger
from vllm.v1.engine.core import EngineCoreProc

from . import idle

logger = init_logger("vllm.tapseal")  # vLLM shows only the loggers under its own name


def tick() -> float | None:
    """Returns the least time between the starts of two steps while idle work waits, or None for no idle work.

    It is off by default, because idle work burns as much power as full load. Set it to 0 if the accord accounts for
    compute. But an engine with any request runs steps back to back, however small, and so leaves almost no time that
    can be proved. A tick of twice a step's length leaves half, and halves each stream's pace.
    See journal/idle-in-the-engine.md.
    """
    text = os.environ.get("TAPSEAL_IDLE_TICK_MS", "").strip()
    if not re.fullmatch("[0-9]{0,3}", text):
        raise ValueError(f"TAPSEAL_IDLE_TICK_MS must be a whole number of milliseconds, from 0 to 999, not {text!r}")
    return int(text) / 1000 if text else None


class Idler:
    """Only the engine's thread uses it."""

    def __init__(self, seconds: float) -> None:
        self.tick = seconds
        self.compute = idle.prepare(logger.info)
        self.next_step = 0.0
        self.tasks: dict[str, tuple[idle.Slices, Future[str]]] = {}  # by name, oldest first

    def install(self) -> None:
        """The middleware can call the engine's new methods by their names. vLLM answers once a future is done."""
        stock = EngineCoreProc._process_input_queue

        def await_step(core: EngineCoreProc) -> None:
            while True:
                core.process_input_queue_block = not self.tasks
                stock(core)
                if not core.is_running() or core.has_work() and (not self.tasks or time.monotonic() >= self.next_step):
                    break
                if self.tasks:
                    self.work()
            self.next_step = time.monotonic() + self.tick

        def begin(core: EngineCoreProc, name: str, body: str) -> Future[str]:
            core.process_input_queue_block = False  # or the stock loop, which calls this, would go on waiting
            self.tasks[name] = self.compute(msgspec.json.decode(body, type=idle.Task)), Future()
            return self.tasks[name][1]

        def drop(_: EngineCoreProc, name: str) -> None:
            self.finish(name, "")

        EngineCoreProc._process_input_queue = await_step
        EngineCoreProc.begin_idle_work = begin
        EngineCoreProc.drop_idle_work = drop

    def work(self) -> None:
        """Does one slice of the oldest task."""
        name, (slices, _) = next(iter(self.tasks.items()))
        try:
            next(slices)
        except StopIteration as end:
            self.finish(name, end.value)
        except Exception:  # such as a lack of memory for a large unit, which must not end the clients' answers
            logger.exception("A unit of idle work has failed.")
            self.finish(name, "")

    def finish(self, name: str, result: str) -> None:
        """An empty result means that there is none."""
        if name in self.tasks:
            self.tasks.pop(name)[1].set_result(result)
