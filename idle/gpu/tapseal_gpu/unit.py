"""Computes a unit of idle work, as docs/spec/idle.md defines it, in slices that fit between an engine's steps."""

import dataclasses
import hashlib
import re
import struct
from collections.abc import Generator

import numpy as np
import torch

from . import card, kernels

SLICE = 3 * 10**11  # the most multiply-adds in a slice, which should take an H200 about 0.4 ms
LONGEST_SIDE = 1 << 15


@dataclasses.dataclass(frozen=True)
class Task:
    """The body of POST /idle."""

    rows: int
    width: int
    steps: int
    seed: str
    bands: int = 0
    band: int | None = None

    def __post_init__(self) -> None:
        if not all(type(n) is int and 0 < n <= LONGEST_SIDE for n in (self.rows, self.width, self.steps)):
            raise ValueError(f"rows, width and steps must be whole numbers from 1 to {LONGEST_SIDE}")
        if self.width % 64:
            raise ValueError("width must be a multiple of 64")
        if type(self.bands) is not int or self.bands < 0 or self.bands % 128 or self.rows % (self.bands or 1):
            raise ValueError("bands must be a multiple of 128 that divides rows")
        if self.band is not None and not (type(self.band) is int and 0 <= self.band < self.bands):
            raise ValueError("band must be less than bands")
        if type(self.seed) is not str or not re.fullmatch("[0-9a-fA-F]{64}", self.seed):
            raise ValueError("seed must be 64 hexadecimal digits")

    def key(self) -> bytes:
        numbers = [self.rows, self.width, self.steps] + [self.bands] * (self.bands > 0)
        shape = struct.pack(f">{len(numbers)}I", *numbers)
        return hashlib.sha256(b"tapseal/v2/idle-key\n" + shape + bytes.fromhex(self.seed)).digest()

    def wanted(self) -> tuple[int, int]:
        """Returns how many rows must be computed, and how many hashes they make."""
        return (self.rows, self.bands or 1) if self.band is None else (self.rows // self.bands, 1)

    def multiply_adds(self) -> int:
        return self.wanted()[0] * self.width**2 * self.steps


def slice_height(width: int) -> int:
    """Returns the rows in a slice. It is a power of two, so that a slice is whole tiles."""
    return 1 << (SLICE // width**2).bit_length() - 1


class Runner:
    """Computes one unit at a time. A unit may be left unfinished, but cannot go on once another has begun."""

    def __init__(self, step: kernels.Step) -> None:
        self.step = step
        self.room = card.Room(torch.int8)
        self.begun = 0

    def compute(self, task: Task) -> Generator[None, None, str]:
        """Yields when the card has begun a slice and has no other queued. Returns the result in hexadecimal.

        So whatever the caller queues waits for at most one slice, and the card does not rest if the caller comes back
        within that time. To keep our own part short, a step's sums are hashed during the next, some after each slice.
        """
        key, width, height = task.key(), task.width, slice_height(task.width)
        rows, bands = task.wanted()
        previous = card.mark()
        self.begun += 1
        turn = self.begun

        def await_previous() -> None:
            nonlocal previous
            wait, previous = previous, card.mark()
            wait()

        state = torch.frombuffer(bytearray(b"expand 32-byte k" + key), dtype=torch.int32).to(card.DEVICE)
        w, x, following = self.room.matrix(width + 2 * rows, width).split([width, rows, rows])
        for matrix, first_row in (w, 0), (x, width + (task.band or 0) * rows):
            for i, part in enumerate(matrix.split(height)):
                kernels.fill(part, state, first_row + i * height)
                await_previous()
                yield

        sums = torch.zeros(rows, dtype=torch.int32, device=card.DEVICE)
        copies = torch.empty(2, rows, dtype=torch.int32, device="cpu", pin_memory=sums.is_cuda)  # even and odd steps
        hashes = [hashlib.sha256(b"tapseal/v2/idle-result\n" + key) for _ in range(bands)]

        def absorb(number: int, chosen: slice) -> None:
            by_band = copies[number % 2].numpy().reshape(bands, -1)[chosen].astype(">u4", order="C")
            for band, its_sums in zip(hashes[chosen], by_band, strict=True):
                band.update(its_sums.data)

        inputs, outputs, their_sums = x.split(height), following.split(height), sums.split(height)
        for number in range(task.steps):
            for i in range(len(inputs)):
                self.step(inputs[i], w, outputs[i], their_sums[i])
                if i == len(inputs) - 1:
                    copies[number % 2].copy_(sums, non_blocking=True)
                    sums.zero_()
                await_previous()
                if number > 0:
                    absorb(number - 1, slice(i, None, len(inputs)))
                yield
            inputs, outputs = outputs, inputs
        previous()
        if self.begun != turn:
            raise RuntimeError("another unit has written over this one")
        absorb(task.steps - 1, slice(None))
        if bands == 1:
            return hashes[0].hexdigest()
        return bytes(np.packbits([band.digest()[0] >> 7 for band in hashes])).hex()

    def result(self, task: Task) -> str:
        """Computes a unit with no pause."""
        slices = self.compute(task)
        while True:
            try:
                next(slices)
            except StopIteration as end:
                return str(end.value)
