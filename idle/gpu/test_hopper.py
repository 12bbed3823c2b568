"""Compiles every kernel for Hopper, from the very calls that units make. With no card, it launches none."""

import dataclasses
import os
import re
import unittest
from typing import Any
from unittest import mock

os.environ["TRITON_INTERPRET"] = "0"

import triton
from tapseal_gpu import card, choice, kernels, unit
from triton.backends.compiler import GPUTarget

SHARED_MEMORY = 227 << 10


class Hopper(unittest.TestCase):
    def test_each_tiling_uses_the_tensor_cores_and_fits_and_no_unit_needs_another_kernel(self) -> None:
        compiled, stock = {}, triton.JITFunction.run

        def only_compile(function: Any, *args: Any, **options: Any) -> None:
            kernel = stock(function, *args, **options | {"warmup": True})
            compiled[kernel.hash] = kernel

        def first_step(step: kernels.Step, task: unit.Task) -> None:
            unit.Runner(step).result(dataclasses.replace(task, steps=1))

        driver = mock.Mock(get_current_target=lambda: GPUTarget("cuda", 90, 32), get_current_device=lambda: 0)
        triton.runtime.driver.set_active(driver)
        known = choice.known_answers()
        self.assertIn((32768, 8192), {(task.rows, task.width) for task in known})
        self.enterContext(mock.patch.multiple(card, DEVICE="cpu", mark=mock.Mock()))
        self.enterContext(mock.patch.object(triton.JITFunction, "run", only_compile))
        self.enterContext(mock.patch("torch._int_mm", lambda x, w, out: out))

        for step in kernels.steps():
            for task in known:
                first_step(step, task)
            count = len(compiled)
            for rows, width in (1, 128), (4097, 8192), (48, 192), (32768, 4096):
                first_step(step, unit.Task(rows, width, 1, "00" * 32))
            self.assertEqual(len(compiled), count, step)

        products = [kernel for kernel in compiled.values() if kernel.name.endswith("_step")]
        self.assertGreaterEqual(len(products), len(kernels.TILINGS))
        for kernel in products:
            waits = set(re.findall(r"wgmma.wait_group.sync.aligned (\d)", kernel.asm["ptx"]))
            print(
                f"{kernel.name}: {kernel.metadata.shared >> 10} KiB shared, {max(waits)} products in flight at a wait"
            )
            self.assertIn(".s32.s8.s8", kernel.asm["ptx"])
            self.assertIn("wgmma.mma_async", kernel.asm["ptx"])
            self.assertLessEqual(kernel.metadata.shared, SHARED_MEMORY)
        self.assertTrue(all(kernel.asm["cubin"] for kernel in compiled.values()))


if __name__ == "__main__":
    unittest.main()
