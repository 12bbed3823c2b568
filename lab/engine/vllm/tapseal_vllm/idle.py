"""Idle work, as docs/spec/idle.md defines it, in slices that are short enough to go between an engine's steps.

The kernel for processors is here. Those for GPUs are the package tapseal_gpu.
"""

import ctypes
import functools
import hashlib
import os
import struct
from collections.abc import Callable, Generator
from pathlib import Path
from typing import Annotated, Any

import msgspec
import numpy as np
import torch
from cryptography.hazmat.primitives.ciphers import Cipher, algorithms
from torch._inductor.codecache import CppCodeCache
from vllm.platforms import current_platform

TILE = 32  # the rows that idle.cpp takes at a time
SLICE = 1 << 28  # multiply-adds for each thread, which take about a millisecond with AVX-512 VNNI

# Triton's interpreter lets a processor try the kernels for GPUs.
BY_TRITON = not current_platform.is_cpu() or os.environ.get("TRITON_INTERPRET") == "1"
# On a processor, with more rows or a greater width, a slice would keep a request waiting.
LONGEST_SIDE = 1 << 15 if BY_TRITON else 4096


class Task(msgspec.Struct):
    """The body of POST /idle."""

    rows: Annotated[int, msgspec.Meta(ge=1, le=LONGEST_SIDE)]
    width: Annotated[int, msgspec.Meta(ge=1, le=LONGEST_SIDE, multiple_of=64)]
    steps: Annotated[int, msgspec.Meta(ge=1, le=1 << 15)]
    seed: Annotated[str, msgspec.Meta(pattern=r"^[0-9a-fA-F]{64}\Z")]
    bands: Annotated[int, msgspec.Meta(ge=0, multiple_of=128)] = 0
    band: Annotated[int, msgspec.Meta(ge=0)] | None = None

    def __post_init__(self) -> None:
        if self.bands and self.rows % self.bands:
            raise ValueError("bands must divide rows")
        if self.band is not None and self.band >= self.bands:
            raise ValueError("band must be less than bands")


Slices = Generator[None, None, str]  # yields after each slice, and returns the result in hexadecimal


def prepare(say: Callable[[str], object]) -> Callable[[Task], Slices]:
    """Compiles this device's kernels, and returns the function that computes a task with them."""
    if not BY_TRITON:
        kernels()
        return compute
    from tapseal_gpu import choice, unit

    runner = choice.fastest(say)
    return lambda task: runner.compute(unit.Task(**msgspec.structs.asdict(task)))


@functools.cache
def kernels() -> Any:
    """torch compiles them for this processor, and keeps the result on disk."""
    return CppCodeCache.load(Path(__file__).with_suffix(".cpp").read_text("utf-8"))


def matrix(key: bytes, first_row: int, rows: int, width: int) -> bytes:
    counter = (first_row * width // 64).to_bytes(16, "little")
    entries: bytes = Cipher(algorithms.ChaCha20(key, counter), None).encryptor().update(bytes(rows * width))
    return entries


def compute(task: Task) -> Slices:
    numbers = [task.rows, task.width, task.steps] + [task.bands] * (task.bands > 0)
    shape = struct.pack(f">{len(numbers)}I", *numbers)
    key = hashlib.sha256(b"tapseal/v2/idle-key\n" + shape + bytes.fromhex(task.seed)).digest()
    width = task.width
    rows, bands = (task.rows, task.bands or 1) if task.band is None else (task.rows // task.bands, 1)
    weights, starts = matrix(key, 0, width, width), (ctypes.c_uint32 * width)()
    yield

    kernels().find_starts(weights, starts, width)
    tiles = -(-rows // TILE)
    given = matrix(key, width + (task.band or 0) * rows, tiles * TILE, width)  # rows past the last are never hashed
    both = torch.empty(2, tiles, width // 4, TILE, dtype=torch.uint32).numpy()  # torch aligns it with the cache's lines
    both[0] = np.frombuffer(given, np.uint32).reshape(tiles, TILE, -1).transpose(0, 2, 1) ^ np.uint32(0x80808080)
    sums = np.empty(tiles * TILE, np.uint32)
    together = max(1, SLICE * torch.get_num_threads() // (TILE * width * width))
    slices = [
        (*(ctypes.c_void_p(a.ctypes.data) for a in (*both[:, i], sums[i * TILE :])), min(together, tiles - i))
        for i in range(0, tiles, together)
    ]
    hashes = [hashlib.sha256(b"tapseal/v2/idle-result\n" + key) for _ in range(bands)]
    for step in range(task.steps):
        sums.fill(0)
        for *buffers, their_sums, count in slices:
            yield
            kernels().step(weights, starts, buffers[step % 2], buffers[1 - step % 2], their_sums, width, count)
        for band, part in zip(hashes, sums[:rows].astype(">u4").reshape(bands, -1), strict=True):
            band.update(part.data)
    if bands == 1:
        return hashes[0].hexdigest()
    return bytes(np.packbits([band.digest()[0] >> 7 for band in hashes])).hex()
