"""Tests the package in Triton's interpreter, with no card. test/gpu runs this, and tries its commands."""

import asyncio
import dataclasses
import os
import unittest
from collections.abc import Callable
from typing import Any
from unittest import mock

os.environ["TRITON_INTERPRET"] = "1"

import aiohttp
import torch
from tapseal_gpu import card, choice, kernels, measure, server, unit

KNOWN = choice.known_answers()
BANDED = next(task for task in KNOWN if task.bands and task.band is None)  # 384 rows of 64, and two steps
STEP = kernels.TILINGS[0]


def setUpModule() -> None:
    """The interpreter is slowest at the cipher, so each part of a matrix is made only once."""
    made, stock = {}, kernels.fill

    def fill(matrix: torch.Tensor, state: torch.Tensor, first_row: int) -> None:
        name = (*matrix.shape, *state.tolist(), first_row)
        if name not in made:
            stock(matrix, state, first_row)
            made[name] = matrix.clone()
        matrix.copy_(made[name])

    unittest.enterModuleContext(mock.patch.object(kernels, "fill", fill))


def wrong(x: torch.Tensor, w: torch.Tensor, following: torch.Tensor, sums: torch.Tensor) -> None:
    """It is right for the unit that is timed, and for most others."""
    STEP(x, w, following, sums)
    sums += len(x) == 33


def refused(*_: torch.Tensor) -> None:
    raise RuntimeError("out of shared memory")


class Units(unittest.TestCase):
    def test_every_step_gives_the_known_answers(self) -> None:
        self.assertGreaterEqual(len(KNOWN), 5)
        for step in kernels.steps():
            runner = unit.Runner(step)
            self.assertEqual({task: runner.result(task) for task in KNOWN}, KNOWN, step)

    def test_each_kind_of_step_gives_the_known_answer_of_a_wide_unit(self) -> None:
        with mock.patch.object(card, "REAL", True):
            [(task, result)] = [known for known in choice.known_answers().items() if known[0].width == 1024]
        for step in kernels.steps()[:3]:
            self.assertEqual(unit.Runner(step).result(task), result, step)

    def test_slices_that_cut_through_bands_change_no_bit(self) -> None:
        for step in kernels.Library(), STEP:
            with mock.patch.object(unit, "slice_height", return_value=128):
                self.assertEqual({task: unit.Runner(step).result(task) for task in KNOWN}, KNOWN, step)

    def test_sums_are_read_only_once_the_card_has_copied_them(self) -> None:
        """The imitated card makes each copy as late as it may, or at once."""
        queued: list[Callable[[], object]] = []
        copy, done = torch.Tensor.copy_, 0

        def copy_later(to: torch.Tensor, source: torch.Tensor, non_blocking: bool = False) -> torch.Tensor:
            if not non_blocking:
                return copy(to, source)
            entries = source.clone()
            queued.append(lambda: copy(to, entries))
            return to.fill_(-1)

        def mark() -> Callable[[], None]:
            end = len(queued)

            def wait() -> None:
                nonlocal done
                for work in queued[done:end]:
                    work()
                done = max(done, end)

            return wait

        with mock.patch.object(torch.Tensor, "copy_", copy_later), mock.patch.object(card, "mark", mark):
            for height in 128, 512:
                with mock.patch.object(unit, "slice_height", return_value=height):
                    self.assertEqual({task: unit.Runner(STEP).result(task) for task in KNOWN}, KNOWN)
        self.assertTrue(queued)

    def test_the_default_unit_goes_in_slices_of_at_most_3e11_multiply_adds(self) -> None:
        task, work = unit.Task(32768, 8192, 32, "00" * 32, 1024), [0]

        def count(x: torch.Tensor, w: torch.Tensor, *_: torch.Tensor) -> None:
            work[-1] += len(x) * w.numel()

        with mock.patch.object(kernels, "fill"):
            for _ in unit.Runner(count).compute(task):
                work.append(0)
        self.assertEqual(sum(work), task.multiply_adds())
        self.assertLessEqual(max(work), 3e11)
        for width in range(64, unit.LONGEST_SIDE + 1, 64):
            self.assertTrue(1.5e11 <= unit.slice_height(width) * width**2 <= 3e11, width)

    def test_a_unit_that_another_has_written_over_has_no_result(self) -> None:
        runner = unit.Runner(STEP)
        first = runner.compute(BANDED)
        next(first)
        self.assertEqual(runner.result(BANDED), KNOWN[BANDED])
        self.assertRaisesRegex(RuntimeError, "written over", list, first)


class Choice(unittest.TestCase):
    def test_it_takes_the_fastest_step_that_runs_and_is_right(self) -> None:
        slow, quick = kernels.TILINGS[:2]
        rates, stock = {slow: 1, quick: 2, wrong: 3, refused: 4}, choice.rate
        with mock.patch.object(choice, "rate", lambda runner: stock(runner) and rates[runner.step]):
            self.assertIs(choice.fastest(print, [slow, wrong, refused, quick]).step, quick)
            self.assertRaises(choice.NoKernel, choice.fastest, print, [wrong, refused])


class Terms(unittest.TestCase):
    def test_the_rate_is_the_highest_of_any_format_and_the_budget_is_by_the_slowest_window(self) -> None:
        found = measure.terms({"int8": 900, "fp8": 1000, "bf16": 500}, [850, 805, 860], 40)
        flags = "--rate 1000 --format-rate fp8=1000 --format-rate bf16=500 --engine-percent 40 "
        self.assertEqual(found.flags(), flags + "--policy compute.quiet_percent=23 --compute-budget 0.63")
        self.assertEqual(measure.terms({"int8": 900}, [950, 950], 100).rate, 950)


class Serving(unittest.IsolatedAsyncioTestCase):
    async def asyncSetUp(self) -> None:
        asyncio.get_running_loop().set_debug(False)  # it would report every slice as slow
        self.worker = server.Worker(unit.Runner(STEP), "key")
        url = await self.enterAsyncContext(self.worker.listening("127.0.0.1", 0))
        self.session = await self.enterAsyncContext(aiohttp.ClientSession(url, headers={"Authorization": "Bearer key"}))

    async def post(self, **changes: Any) -> int:
        async with self.session.post("/idle", json=dataclasses.asdict(BANDED) | changes) as response:
            if response.ok:
                self.assertEqual(await response.json(), {"result": KNOWN[BANDED]})
            return response.status

    async def test_units_that_come_together_are_all_right(self) -> None:
        self.assertEqual(await asyncio.gather(self.post(), self.post(), self.post()), [200] * 3)

    async def test_a_stranger_gets_no_work_done(self) -> None:
        task = dataclasses.asdict(BANDED)
        for given in "", "Bearer ", "Bearer other", "Bearer k\xe9y":
            async with self.session.post("/idle", json=task, headers={"Authorization": given}) as response:
                self.assertEqual(response.status, 401, given)

    async def test_a_bad_task_is_refused(self) -> None:
        bad: dict[str, list[object]]
        bad = {"rows": [0, 1.5, 32896], "width": [32, "64"], "bands": [-128, 64, 256], "band": [-1, 128], "seed": [0]}
        bad["colour"] = [1]
        for name, values in bad.items():
            for value in values:
                self.assertEqual(await self.post(**{name: value}), 400, (name, value))
        for body, status in (b"{", 400), (b"\xff", 400), (b"[]", 400), (b"[" * 1000, 400), (b" " * 2000, 413):
            async with self.session.post("/idle", data=body) as response:
                self.assertEqual(response.status, status, body)

    async def test_a_busy_worker_answers_a_ping_and_drops_a_task_whose_client_has_left(self) -> None:
        endless = asyncio.create_task(self.post(steps=32768))
        while not self.worker.turn.locked():
            await asyncio.sleep(0)
        (await self.session.get("/idle")).close()
        endless.cancel()
        self.assertEqual(await asyncio.wait_for(self.post(), 600), 200)

    async def test_it_outlives_a_lack_of_memory_but_no_other_error(self) -> None:
        for error, fatal in (torch.OutOfMemoryError, False), (RuntimeError, True):
            with mock.patch.object(self.worker.runner, "step", side_effect=error):
                self.assertEqual(await self.post(), 503)
            self.assertEqual(self.worker.broken.is_set(), fatal)


if __name__ == "__main__":
    unittest.main()
