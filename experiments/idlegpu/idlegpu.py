"""Tapseal's idle work on an NVIDIA GPU. It needs PyTorch, Triton and NumPy.

THIS PROGRAM HAS NEVER RUN ON A GPU. With none, it runs in Triton's interpreter, which shows only its bits.

    python3 idlegpu.py check      # compare with the results of the Go code on a CPU
    python3 idlegpu.py measure    # the rate beside a training job
    python3 idlegpu.py serve PORT # be a worker for --idle-worker

tune.py looks for the fastest kernel, and hopper.py compiles them all without a card.
docs/spec/idle.md defines the function. One kernel makes the matrices, and one does a whole step.
"""

import contextlib
import dataclasses
import hashlib
import http.server
import json
import os
import pathlib
import struct
import subprocess
import sys
import threading
import time
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor

import numpy as np
import torch

DEVICE = "cuda" if torch.cuda.is_available() else "cpu"
if DEVICE == "cpu":
    os.environ.setdefault("TRITON_INTERPRET", "1")  # Triton reads it on import

import triton
import triton.language as tl
from triton.tools.tensor_descriptor import TensorDescriptor

# The accord's default unit for GPUs, or one that the interpreter can finish.
SHAPE = dict(rows=32768, width=8192, steps=32, bands=1024)
if DEVICE == "cpu":
    SHAPE = dict(rows=128, width=64, steps=1, bands=128)

# A step takes the activations and the weights. It writes the next activations, and adds to the rows' sums.
Step = Callable[[torch.Tensor, torch.Tensor, torch.Tensor, torch.Tensor], None]

# The int8 multiply-adds in a second of an H100 or H200 (SXM), by the datasheet: 1,979 dense tera-operations.
PEAK = 1979e12 / 2


@triton.jit
def quarter_round(a, b, c, d):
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
def word(state, i, zero):
    return tl.load(state + i).to(tl.uint32, bitcast=True) + zero


@triton.jit
def chacha20(state, out, first, blocks, N: tl.constexpr):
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
             x8 + s8, x9 + s9, x10 + s10, x11 + s11, x12 + s12, x13, x14, x15)
    for i in tl.static_range(16):
        tl.store(out + block * 16 + i, words[i].to(tl.int32, bitcast=True), mask=block < blocks)


@triton.jit
def mix_and_store(product, r, c, following, sums, rows, width):
    """Mixes one tile of a product, whose rows and columns are r and c. Stores its activations, and adds to the row sums."""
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


@triton.jit
def described_step(
    x: tl.tensor_descriptor, w: tl.tensor_descriptor, following: tl.tensor, sums: tl.tensor, rows: int, width: int,
    M: tl.constexpr, N: tl.constexpr, K: tl.constexpr,
) -> None:
    """Like fused_step, but x and w are descriptors, through which Hopper's copy engine loads the tiles."""
    row, column = place(rows, width, M, N)
    product = tl.zeros([M, N], tl.int32)
    for k in range(0, width, K):
        product = tl.dot(x.load([row, k]), w.load([column, k]).T, product, out_dtype=tl.int32)
    mix_and_store(product, row + tl.arange(0, M), column + tl.arange(0, N), following, sums, rows, width)


@triton.jit
def fused_step(x, w, following, sums, rows, width, M: tl.constexpr, N: tl.constexpr, K: tl.constexpr):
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


@triton.jit
def mix_only(product, following, sums, rows, width, M: tl.constexpr, N: tl.constexpr):
    """The rest of a step whose product cuBLAS has computed."""
    r = tl.program_id(0) * M + tl.arange(0, M)
    c = tl.program_id(1) * N + tl.arange(0, N)
    tile = tl.load(product + (r % rows)[:, None] * width + (c % width)[None, :])
    mix_and_store(tile, r, c, following, sums, rows, width)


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
        launch(*inputs, following, sums, rows, width, self.m, self.n, k, num_warps=self.warps, num_stages=self.stages)


step_by_triton = Tiling()

# Two of the smaller tiles fit a multiprocessor, so that one can multiply while the other mixes.
TILINGS = [
    Tiling(described, *sizes)
    for sizes in ((128, 256, 128, 8, 4), (128, 128, 128, 4, 3), (256, 128, 128, 8, 4), (128, 256, 128, 8, 3))
    for described in (False, True)
]


def step_by_cublas(x, w, following, sums):
    rows, width = x.shape
    if rows % 32:  # cuBLAS may refuse
        return step_by_triton(x, w, following, sums)
    mix_only[(triton.cdiv(rows, 4), triton.cdiv(width, 1024))](torch._int_mm(x, w.t()), following, sums, rows, width, 4, 1024)


def unit(
    rows: int, width: int, steps: int, seed: str, bands: int = 0, band: int | None = None, step: Step = step_by_triton
) -> str:
    """Takes the members of POST /idle, and returns the result in hexadecimal."""
    numbers = [rows, width, steps] + [bands] * (bands > 0)
    if not all(0 < n <= 1 << 15 for n in numbers) or width % 64 or bands < 0 or bands % 128 or rows % (bands or 1):
        raise ValueError("docs/spec/idle.md defines no such shape")
    if len(bytes.fromhex(seed)) != 32 or band is not None and band not in range(bands):
        raise ValueError("the seed must have 32 bytes, and band must be less than bands")
    shape = struct.pack(f">{len(numbers)}I", *numbers)
    key = hashlib.sha256(b"tapseal/v2/idle-key\n" + shape + bytes.fromhex(seed)).digest()
    state = torch.frombuffer(bytearray(b"expand 32-byte k" + key), dtype=torch.int32).to(DEVICE)

    def matrix(first_row: int, count: int) -> torch.Tensor:
        blocks = count * width // 64
        stream = torch.empty(blocks * 16, dtype=torch.int32, device=DEVICE)
        chacha20[(triton.cdiv(blocks, 128),)](state, stream, first_row * width // 64, blocks, 128)
        return stream.view(torch.int8).view(count, width)

    rows, bands = (rows, bands or 1) if band is None else (rows // bands, 1)
    w, x = matrix(0, width), matrix(width + (band or 0) * rows, rows)
    following, sums = torch.empty_like(x), torch.zeros(steps, rows, dtype=torch.int32, device=DEVICE)
    for i in range(steps):
        step(x, w, following, sums[i])
        x, following = following, x
    by_band = sums.view(torch.uint8).view(steps, bands, -1, 4).flip(3).transpose(0, 1).contiguous().cpu().numpy()
    hashes = [hashlib.sha256(b"tapseal/v2/idle-result\n" + key + part.tobytes()).digest() for part in by_band]
    return (hashes[0] if bands == 1 else np.packbits([h[0] >> 7 for h in hashes]).tobytes()).hex()


def same_bits(step: Step) -> bool:
    """Compares with cpu.jsonl. The interpreter leaves out the large units."""
    tried, wrong = 0, []
    for line in pathlib.Path(__file__).with_name("cpu.jsonl").read_text().splitlines():
        task = json.loads(line)
        result = task.pop("result")
        if DEVICE == "cuda" or task["rows"] * task["width"] ** 2 * task["steps"] < 1e9:
            tried += 1
            wrong += [task] * (unit(**task, step=step) != result)
    print(f"{getattr(step, '__name__', step)}: {tried - len(wrong)} of {tried} have the same bits", *wrong, flush=True)
    return tried > 0 and not wrong


def check() -> None:
    sys.exit(not all([same_bits(step) for step in (step_by_triton, step_by_cublas, Tiling(described=True))]))


def own_stream() -> contextlib.AbstractContextManager[object]:
    return torch.cuda.stream(torch.cuda.Stream()) if DEVICE == "cuda" else contextlib.nullcontext()


def idle_rate(shape: dict[str, int], step: Step, seconds: float) -> float:
    """Returns the multiply-adds in a second of whole units, with their hashes. A gateway keeps two in progress."""
    unit(**shape, seed="00" * 32, step=step)  # compiles
    began = time.monotonic()

    def work(_: int) -> int:
        done = 0
        with own_stream():
            while not done or time.monotonic() - began < seconds:
                unit(**shape, seed=os.urandom(32).hex(), step=step)
                done += 1
        return done

    with ThreadPoolExecutor() as threads:  # the interpreter is not safe for two
        done = sum(threads.map(work, range(2 if DEVICE == "cuda" else 1)))
    return done * shape["steps"] * shape["rows"] * shape["width"] ** 2 / (time.monotonic() - began)


def train(share):
    """Trains a perceptron in bfloat16, at a share of the speed that it has alone. It is a process of its own, as a covert job
    would be. It prints that speed, and then for each line of input the steps that it has taken since the last."""
    torch.set_default_dtype(torch.bfloat16)
    with torch.device("cuda"):
        net = torch.nn.Sequential(*[layer for _ in range(4) for layer in (torch.nn.Linear(8192, 8192), torch.nn.GELU())])
        data, wanted = torch.randn(8192, 8192), torch.randn(8192, 8192)
    optimiser, taken = torch.optim.SGD(net.parameters(), 1e-3), [0]

    def learn():
        optimiser.zero_grad()
        torch.nn.functional.mse_loss(net(data), wanted).backward()
        optimiser.step()
        torch.cuda.synchronize()
        taken[0] += 1

    for _ in range(30):
        learn()
    began = time.monotonic()
    for _ in range(100):
        learn()
    alone = (time.monotonic() - began) / 100

    def keep_learning():
        began, first = time.monotonic(), taken[0]
        while True:
            time.sleep(max(0, began + (taken[0] - first) * alone / share - time.monotonic()))
            learn()

    threading.Thread(target=keep_learning, daemon=True).start()
    print(alone, flush=True)
    for _ in sys.stdin:
        print(taken[0], time.monotonic(), flush=True)


def measure():
    print(torch.cuda.get_device_name())
    shape, step = SHAPE, step_by_triton
    alone = idle_rate(shape, step, 15)
    print(f"{shape} alone: {alone / PEAK:.1%} of the peak")
    for share in 0.02, 0.1, 0.3:
        job = subprocess.Popen([sys.executable, __file__, "train", str(share)], stdin=subprocess.PIPE, stdout=subprocess.PIPE, text=True)
        seconds_a_step = float(job.stdout.readline())

        def progress():
            print(file=job.stdin, flush=True)
            return np.array(job.stdout.readline().split(), float)

        before, rate, after = progress(), idle_rate(shape, step, 15), progress()
        job.kill()
        job.wait()
        steps, seconds = after - before
        print(f"training took {steps * seconds_a_step / seconds:.1%} of the card: idle work fell by {1 - rate / alone:.1%}, to {rate / PEAK:.1%} of the peak")


class Worker(http.server.BaseHTTPRequestHandler):
    protocol_version = "HTTP/1.1"

    def do_POST(self):
        try:
            with own_stream():
                task = json.loads(self.rfile.read(int(self.headers["Content-Length"])))
                body = json.dumps({"result": unit(**task, step=step_by_triton)}).encode()
        except (TypeError, ValueError, struct.error) as error:
            return self.send_error(400, explain=str(error))
        self.send_response(200)
        self.send_header("Content-Length", str(len(body)))
        self.end_headers()
        self.wfile.write(body)

    def log_request(self, *_):
        pass


if __name__ == "__main__":
    match sys.argv[1:]:
        case ["check"]:
            check()
        case ["measure"]:
            measure()
        case ["train", share]:
            train(float(share))
        case ["serve", port]:
            http.server.ThreadingHTTPServer(("127.0.0.1", int(port)), Worker).serve_forever()
        case _:
            sys.exit(__doc__)
