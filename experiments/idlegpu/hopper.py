"""Compiles each tiling of idlegpu.py for Hopper, with no card. Each must use the tensor cores, and fit their memory."""

import os

os.environ["TRITON_INTERPRET"] = "0"

import triton
from triton.backends.compiler import GPUTarget
from triton.compiler import ASTSource

import idlegpu

SHARED_MEMORY = 227 << 10

for t in idlegpu.TILINGS:
    x, w = (f"tensordesc<i8[{side}, {t.k}]>" if t.described else "*i8" for side in (t.m, t.n))
    sizes = dict(M=t.m, N=t.n, K=t.k)
    types = dict(x=x, w=w, following="*i8", sums="*i32", rows="i32", width="i32") | dict.fromkeys(sizes, "constexpr")
    aligned = {(i,): [["tt.divisibility", 16]] for i in range(2 * t.described, 6)}
    source = ASTSource(idlegpu.described_step if t.described else idlegpu.fused_step, types, sizes, aligned)
    kernel = triton.compile(source, GPUTarget("cuda", 90, 32), dict(num_warps=t.warps, num_stages=t.stages))
    print(t, f"needs {kernel.metadata.shared >> 10} KiB of shared memory", flush=True)
    assert "wgmma.mma_async" in kernel.asm["ptx"] and kernel.metadata.shared <= SHARED_MEMORY
