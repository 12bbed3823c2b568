"""Tapseal's idle work on an NVIDIA GPU. It needs PyTorch, Triton and NumPy.

THIS PROGRAM HAS NEVER BEEN RUN, because no GPU was available. Start with "check".

    python3 idlegpu.py check      # compare with the results of the Go code on a CPU
    python3 idlegpu.py measure    # the rate for several shapes, and beside a training job
    python3 idlegpu.py serve PORT # be a worker for --idle-worker

docs/spec/idle.md defines the function. One kernel makes the matrices, and one does a whole step.
"""

import hashlib
import http.server
import json
import pathlib
import struct
import subprocess
import sys
import threading
import time

import numpy as np
import torch
import triton
import triton.language as tl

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
def chacha20(state, out, blocks, N: tl.constexpr):
    """Writes the key stream. state has the cipher's first twelve words, which are its constants and the key."""
    block = tl.program_id(0) * N + tl.arange(0, N)
    z = tl.zeros([N], tl.uint32)
    s0, s1, s2, s3 = word(state, 0, z), word(state, 1, z), word(state, 2, z), word(state, 3, z)
    s4, s5, s6, s7 = word(state, 4, z), word(state, 5, z), word(state, 6, z), word(state, 7, z)
    s8, s9, s10, s11 = word(state, 8, z), word(state, 9, z), word(state, 10, z), word(state, 11, z)
    s12 = block.to(tl.uint32)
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
def fused_step(x, w, following, sums, rows, width, M: tl.constexpr, N: tl.constexpr, K: tl.constexpr):
    """One step. Each program takes a tile of M × N. Neighbours share a tile of the weights."""
    r = tl.program_id(0) * M + tl.arange(0, M)
    c = tl.program_id(1) * N + tl.arange(0, N)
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


def step_by_triton(x, w, following, sums):
    rows, width = x.shape
    grid = (triton.cdiv(rows, 128), triton.cdiv(width, 256))
    fused_step[grid](x, w, following, sums, rows, width, 128, 256, 128 if width % 128 == 0 else 64, num_warps=8, num_stages=4)


def step_by_cublas(x, w, following, sums):
    rows, width = x.shape
    if rows % 32:  # cuBLAS may refuse
        return step_by_triton(x, w, following, sums)
    mix_only[(triton.cdiv(rows, 4), triton.cdiv(width, 1024))](torch._int_mm(x, w.t()), following, sums, rows, width, 4, 1024)


def unit(rows, width, steps, seed, step=step_by_triton):
    key = hashlib.sha256(b"tapseal/v2/idle-key\n" + struct.pack(">3I", rows, width, steps) + seed).digest()
    state = torch.frombuffer(bytearray(b"expand 32-byte k" + key), dtype=torch.int32).cuda()
    blocks = (width + rows) * width // 64
    stream = torch.empty(blocks * 16, dtype=torch.int32, device="cuda")
    chacha20[(triton.cdiv(blocks, 128),)](state, stream, blocks, 128)
    entries = stream.view(torch.int8).view(width + rows, width)
    w, x = entries[:width], entries[width:]
    following, sums = torch.empty_like(x), torch.zeros(steps, rows, dtype=torch.int32, device="cuda")
    for i in range(steps):
        step(x, w, following, sums[i])
        x, following = following, x
    return hashlib.sha256(b"tapseal/v2/idle-result\n" + key + sums.cpu().numpy().astype(np.dtype(">i4")).tobytes()).hexdigest()


def check():
    wrong = 0
    for line in pathlib.Path(__file__).with_name("cpu.jsonl").read_text().splitlines():
        v = json.loads(line)
        for step in step_by_triton, step_by_cublas:
            same = unit(v["rows"], v["width"], v["steps"], bytes.fromhex(v["seed"]), step) == v["result"]
            wrong += not same
            print(f"{v['rows']} x {v['width']}, {v['steps']} steps, {step.__name__}: {'same bits' if same else 'DIFFERENT'}")
    sys.exit(wrong > 0)


def idle_rate(shape, step, seconds):
    """Returns the multiply-adds in a second of whole units, hashing included. Two are in progress, as a gateway keeps them."""
    rows, width, steps = shape
    unit(*shape, bytes(32), step)  # compiles
    done, began = [], time.monotonic()

    def work():
        with torch.cuda.stream(torch.cuda.Stream()):
            while time.monotonic() - began < seconds:
                done.append(unit(*shape, np.random.bytes(32), step))

    threads = [threading.Thread(target=work) for _ in range(2)]
    for t in threads:
        t.start()
    for t in threads:
        t.join()
    return len(done) * steps * rows * width * width / (time.monotonic() - began)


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
    rates = {}
    for shape in (1024, 8192, 1024), (2048, 16384, 256), (4096, 16384, 128), (1024, 32768, 128):
        for step in step_by_triton, step_by_cublas:
            rate = rates[shape, step] = idle_rate(shape, step, 5)
            print(f"{shape} {step.__name__}: {rate:.3e} a second, {rate / PEAK:.1%} of the peak, {shape[0] * shape[1] ** 2 / rate * 1e3:.2f} ms a step")

    for name, fill in ("random", lambda t: t.random_(-128, 128)), ("zero", torch.zero_):
        x, w = (fill(torch.empty(n, 16384, dtype=torch.int8, device="cuda")) for n in (2048, 16384))
        ms = triton.testing.do_bench(lambda: torch._int_mm(x, w.t()), warmup=1000, rep=2000)
        following, sums = torch.empty_like(x), torch.zeros(2048, dtype=torch.int32, device="cuda")
        fused = triton.testing.do_bench(lambda: step_by_triton(x, w, following, sums), warmup=1000, rep=2000)
        print(f"on {name} entries: cuBLAS's bare product {2048 * 16384**2 / ms * 1e3 / PEAK:.1%} of the peak, a fused step {2048 * 16384**2 / fused * 1e3 / PEAK:.1%}")

    shape = (2048, 16384, 256)
    step = max((step_by_triton, step_by_cublas), key=lambda step: rates[shape, step])
    alone = idle_rate(shape, step, 15)
    print(f"{shape} {step.__name__} alone: {alone / PEAK:.1%} of the peak")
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
        r = json.loads(self.rfile.read(int(self.headers["Content-Length"])))
        with torch.cuda.stream(torch.cuda.Stream()):
            body = json.dumps({"result": unit(r["rows"], r["width"], r["steps"], bytes.fromhex(r["seed"]))}).encode()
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
