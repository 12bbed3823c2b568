"""The kernels of idle work, which docs/spec/idle.md defines. One makes the matrices, and the others take a step.

Triton would compile a kernel again for a number that is 1 or a multiple of 16, which would stall an engine for seconds.
So the numbers that a task can vary in that way are named in do_not_specialize.
"""

import dataclasses
from collections.abc import Callable

import torch
import triton
import triton.language as tl
from triton.tools.tensor_descriptor import TensorDescriptor

from . import card

# A step takes the activations and the weights. It writes the next activations, and adds to the rows' sums.
Step = Callable[[torch.Tensor, torch.Tensor, torch.Tensor, torch.Tensor], None]


@triton.jit
def quarter_round(a: tl.tensor, b: tl.tensor, c: tl.tensor, d: tl.tensor) -> tuple[tl.tensor, ...]:
    a += b
    d ^= a
    d = (d << 16) | (d >> 16)
    c += d
    b ^= c
    b = (b << 12) | (b >> 20)
    a += b
    d ^= a
    d = (d << 8) | (d >> 24)
    c += d
    b ^= c
    b = (b << 7) | (b >> 25)
    return a, b, c, d


@triton.jit
def word(state: tl.tensor, i: int, zero: tl.tensor) -> tl.tensor:
    return tl.load(state + i).to(tl.uint32, bitcast=True) + zero


@triton.jit(do_not_specialize=["first", "blocks"])
def chacha20(state: tl.tensor, out: tl.tensor, first: int, blocks: int, N: tl.constexpr) -> None:
    """Writes the key stream from block number first on. state has the cipher's constants and the key."""
    block = tl.program_id(0) * N + tl.arange(0, N)
    z = tl.zeros([N], tl.uint32)
    s0, s1, s2, s3 = word(state, 0, z), word(state, 1, z), word(state, 2, z), word(state, 3, z)
    s4, s5, s6, s7 = word(state, 4, z), word(state, 5, z), word(state, 6, z), word(state, 7, z)
    s8, s9, s10, s11 = word(state, 8, z), word(state, 9, z), word(state, 10, z), word(state, 11, z)
    s12 = (first + block).to(tl.uint32)
    x0, x1, x2, x3, x4, x5, x6, x7 = s0, s1, s2, s3, s4, s5, s6, s7
    x8, x9, x10, x11, x12, x13, x14, x15 = s8, s9, s10, s11, s12, z, z, z
    for _ in tl.static_range(10):
        x0, x4, x8, x12 = quarter_round(x0, x4, x8, x12)
        x1, x5, x9, x13 = quarter_round(x1, x5, x9, x13)
        x2, x6, x10, x14 = quarter_round(x2, x6, x10, x14)
        x3, x7, x11, x15 = quarter_round(x3, x7, x11, x15)
        x0, x5, x10, x15 = quarter_round(x0, x5, x10, x15)
        x1, x6, x11, x12 = quarter_round(x1, x6, x11, x12)
        x2, x7, x8, x13 = quarter_round(x2, x7, x8, x13)
        x3, x4, x9, x14 = quarter_round(x3, x4, x9, x14)
    words = (x0 + s0, x1 + s1, x2 + s2, x3 + s3, x4 + s4, x5 + s5, x6 + s6, x7 + s7,
             x8 + s8, x9 + s9, x10 + s10, x11 + s11, x12 + s12, x13, x14, x15)  # fmt: skip
    for i in tl.static_range(16):
        tl.store(out + block * 16 + i, words[i].to(tl.int32, bitcast=True), mask=block < blocks)


@triton.jit
def mix_and_store(
    product: tl.tensor, r: tl.tensor, c: tl.tensor, following: tl.tensor, sums: tl.tensor, rows: int, width: int
) -> None:
    """Mixes the tile of a product whose rows and columns are r and c. Stores its activations, and adds to the sums."""
    h = product.to(tl.uint32, bitcast=True)
    h = (h ^ (h >> 16)) * tl.full([], 0x85EBCA6B, tl.uint32)
    h = (h ^ (h >> 13)) * tl.full([], 0xC2B2AE35, tl.uint32)
    h = (h ^ (h >> 16)).to(tl.int32, bitcast=True)
    inside = (r[:, None] < rows) & (c[None, :] < width)
    tl.store(following + r[:, None] * width + c[None, :], (h >> 24).to(tl.int8), mask=inside)
    tl.atomic_add(sums + r, tl.sum(tl.where(inside, h, 0), 1), mask=r < rows, sem="relaxed")


@triton.jit
def place(rows: int, width: int, M: tl.constexpr, N: tl.constexpr) -> tuple[int, int]:
    """Returns the first row and column of this program's tile. Those in progress lie close, and so share the cache."""
    DEEP: tl.constexpr = 2048 // M
    together = DEEP * tl.cdiv(width, N)
    first, i = tl.program_id(0) // together * DEEP, tl.program_id(0) % together
    height = tl.minimum(DEEP, tl.cdiv(rows, M) - first)
    return (first + i % height) * M, i // height * N


@triton.jit(do_not_specialize=["rows"])
def described_step(
    x: tl.tensor_descriptor, w: tl.tensor_descriptor, following: tl.tensor, sums: tl.tensor, rows: int, width: int,
    M: tl.constexpr, N: tl.constexpr, K: tl.constexpr,
) -> None:  # fmt: skip
    """Like fused_step, but x and w are descriptors, through which Hopper's copy engine loads the tiles."""
    row, column = place(rows, width, M, N)
    product = tl.zeros([M, N], tl.int32)
    for k in range(0, width, K):
        product = tl.dot(x.load([row, k]), w.load([column, k]).T, product, out_dtype=tl.int32)
    mix_and_store(product, row + tl.arange(0, M), column + tl.arange(0, N), following, sums, rows, width)


@triton.jit(do_not_specialize=["rows"])
def fused_step(
    x: tl.tensor, w: tl.tensor, following: tl.tensor, sums: tl.tensor, rows: int, width: int,
    M: tl.constexpr, N: tl.constexpr, K: tl.constexpr,
) -> None:  # fmt: skip
    """One step. Each program takes a tile of M × N."""
    row, column = place(rows, width, M, N)
    r, c = row + tl.arange(0, M), column + tl.arange(0, N)
    xs = x + (r % rows)[:, None] * width + tl.arange(0, K)[None, :]
    ws = w + (c % width)[None, :] * width + tl.arange(0, K)[:, None]
    product = tl.zeros([M, N], tl.int32)
    for _ in range(width // K):
        product = tl.dot(tl.load(xs), tl.load(ws), product, out_dtype=tl.int32)
        xs += K
        ws += K
    mix_and_store(product, r, c, following, sums, rows, width)


@triton.jit(do_not_specialize=["rows"])
def mix_only(
    product: tl.tensor, following: tl.tensor, sums: tl.tensor, rows: int, width: int, M: tl.constexpr, N: tl.constexpr
) -> None:
    """The rest of a step whose product cuBLAS has computed."""
    r = tl.program_id(0) * M + tl.arange(0, M)
    c = tl.program_id(1) * N + tl.arange(0, N)
    tile = tl.load(product + r[:, None] * width + c[None, :], mask=(r[:, None] < rows) & (c[None, :] < width))
    mix_and_store(tile, r, c, following, sums, rows, width)


def fill(matrix: torch.Tensor, state: torch.Tensor, first_row: int) -> None:
    """Fills a matrix from the key stream, as if so many rows of its width came before it."""
    blocks, first = matrix.numel() // 64, first_row * matrix.shape[1] // 64
    chacha20[(triton.cdiv(blocks, 128),)](state, matrix.view(torch.int32), first, blocks, 128)


@dataclasses.dataclass(frozen=True)
class Tiling:
    """A Step by one of the Triton kernels."""

    described: bool = False
    m: int = 128
    n: int = 256
    k: int = 128
    warps: int = 8
    stages: int = 4

    def __call__(self, x: torch.Tensor, w: torch.Tensor, following: torch.Tensor, sums: torch.Tensor) -> None:
        rows, width = x.shape
        k = self.k if width % self.k == 0 else 64
        kernel, inputs = fused_step, (x, w)
        if self.described:
            kernel = described_step
            inputs = TensorDescriptor.from_tensor(x, [self.m, k]), TensorDescriptor.from_tensor(w, [self.n, k])
        launch = kernel[(triton.cdiv(rows, self.m) * triton.cdiv(width, self.n),)]
        if not card.REAL:
            width = tl.constexpr(width)  # with NumPy from 2.4, Triton 3.6's interpreter cannot loop up to a variable
        launch(*inputs, following, sums, rows, width, self.m, self.n, k, num_warps=self.warps, num_stages=self.stages)


class Library:
    """A Step whose product is cuBLAS's. That should be the fastest product, but it goes through memory to be mixed."""

    def __init__(self) -> None:
        self.room = card.Room(torch.int32)

    def __repr__(self) -> str:
        return "cuBLAS"

    def __call__(self, x: torch.Tensor, w: torch.Tensor, following: torch.Tensor, sums: torch.Tensor) -> None:
        rows, width = x.shape
        if rows % 32:  # cuBLAS may refuse
            return Tiling()(x, w, following, sums)
        product = torch._int_mm(x, w.t(), out=self.room.matrix(rows, width))
        mix_only[(triton.cdiv(rows, 4), triton.cdiv(width, 1024))](product, following, sums, rows, width, 4, 1024)


# Two of the smaller tiles fit a multiprocessor, so that one can multiply while the other mixes. The last is for cards
# with less shared memory than Hopper's.
SIZES = (128, 256, 128, 8, 4), (256, 128, 128, 8, 4), (128, 256, 128, 8, 3), (128, 128, 128, 4, 3), (128, 128, 64, 4, 3)
TILINGS = [Tiling(described, *sizes) for sizes in SIZES for described in (False, True)]


def steps() -> list[Step]:
    return [Library(), *TILINGS]
