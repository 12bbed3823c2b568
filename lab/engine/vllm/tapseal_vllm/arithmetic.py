"""Replaces the operations of vLLM whose results depend on the batch.

Those results are part of every profile that is made with the plugin. A change to them makes honest answers mismatch.
"""

import os

import torch
from torch._inductor import config as compiler
from vllm import _custom_ops as ops
from vllm.lora.punica_wrapper import punica_cpu
from vllm.v1.attention.backends import cpu_attn
from vllm.v1.sample.ops import topk_topp_sampler

from . import attention
from .adapters import Adapters

stock_product = ops.onednn_mm
stock_attention = ops.cpu_attention_with_kv_cache

# A processor with no instructions for bfloat16 gets other kernels, which divide rows among threads.
ROWS_TOGETHER = 1 if torch.cpu._is_avx512_bf16_supported() else 8

# Those of oneDNN's limits that rule out AMX and more. An operator may have chosen one, to match other processors.
LOWER_LIMITS = ("SSE41", "AVX", "AVX2", "AVX2_VNNI", "AVX2_VNNI_2", "AVX512_CORE", "AVX512_CORE_VNNI")


def install() -> None:
    """Puts the replacements in place, for the whole process."""
    avoid_amx()
    ops.onednn_mm = product
    ops.cpu_attention_with_kv_cache = attention.attend
    cpu_attn._get_attn_isa = attention.plain_layout
    punica_cpu.PunicaWrapperCPU = Adapters
    topk_topp_sampler.apply_top_k_top_p = filter_each_row
    # If torch's own probe fails, as it can on a busy machine, it silently compiles scalar code, which has other bits.
    compiler.cpp.vec_isa_ok = True


def avoid_amx() -> None:
    """With AMX, a product's bits change with its number of rows. oneDNN reads our limit when it is first used.

    See journal/bugs/plugin-and-amx.md.
    """
    if not torch.cpu._is_amx_tile_supported():
        return
    if os.environ.get("ONEDNN_MAX_CPU_ISA", "").upper() not in LOWER_LIMITS:
        os.environ["ONEDNN_MAX_CPU_ISA"] = "AVX512_CORE_BF16"


def multiply(handler: torch.Tensor, width: int, x: torch.Tensor, bias: torch.Tensor | None) -> torch.Tensor:
    """oneDNN adds in another order if there is only one row, or some are left over, so zeros make up the rest."""
    rows = x.shape[0]
    if padding := max(2 - rows, -rows % ROWS_TOGETHER):
        x = torch.cat([x, x.new_zeros(padding, x.shape[1])])
    out = x.new_empty(x.shape[0], width)
    torch.ops._C.onednn_mm(out, x, bias, handler)
    return out[:rows]


# vLLM compiles a model once for all sizes, which would drop the test for one row. It cannot look inside an operator.
library = torch.library.Library("tapseal", "DEF")
library.define("multiply(Tensor handler, int width, Tensor x, Tensor? bias) -> Tensor")
library.impl("multiply", multiply, "CPU")
torch.library.register_fake("tapseal::multiply", lambda handler, width, x, bias: x.new_empty(x.shape[0], width))


def product(handler: ops.CPUDNNLGEMMHandler, x: torch.Tensor, bias: torch.Tensor | None) -> torch.Tensor:
    if x.dim() != 2:
        return product(handler, x.reshape(-1, handler.k), bias).reshape(*x.shape[:-1], handler.n)
    run = torch.ops.tapseal.multiply if torch.compiler.is_compiling() else multiply
    return run(handler.handler_tensor, handler.n, x, bias)


def filter_each_row(logits: torch.Tensor, k: torch.Tensor | None, p: torch.Tensor | None) -> torch.Tensor:
    """If one request has a top_p, vLLM sorts and filters the whole batch's logits, which takes longer than the step."""
    ks = {} if k is None else {row: k[row, None] for row, top in enumerate(k.tolist()) if top < logits.shape[1]}
    ps = {} if p is None else {row: p[row, None] for row, top in enumerate(p.tolist()) if top < 1}
    for row in ks | ps:
        topk_topp_sampler.apply_top_k_top_p_pytorch(logits[row, None], ks.get(row), ps.get(row), allow_cpu_sync=True)
    return logits
