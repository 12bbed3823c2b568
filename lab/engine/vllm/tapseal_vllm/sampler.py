"""A top_k and a top_p that keep the same tokens for a row in any batch, on any device.

From release 0.36, vLLM's own adds up a row's probabilities in as many parts as the batch leaves room for. Here they are
added as integers, for which the order makes no difference. Earlier releases need none of this, since nodes send them a
top_k that avoids their fault. See journal/gpu-recipe.md.

The results are part of every profile whose build has MARK. A change to them needs another mark.
"""

import sys

import torch
import vllm
from vllm.v1.sample.ops import topk_topp_sampler

from . import releases

# The middleware adds this to the version. So a profile states it, and nodes use no server that lacks it.
MARK = "tapseal1"
UNIT = 1 << 40  # the likeliest token's weight; the weights of four million tokens still fit in 63 bits
ROWS_AT_ONCE = 128  # which bounds the memory for sorting


def is_needed() -> bool:
    return releases.series() >= (0, 36)


def marked_version() -> str:
    version: str = vllm.__version__
    return version + ("." if "+" in version else "+") + MARK


def apply_top_k_top_p(logits: torch.Tensor, k: torch.Tensor | None, p: torch.Tensor | None) -> torch.Tensor:
    """Keeps each row's k likeliest tokens, and then the fewest of those whose mass reaches p of theirs.

    Of equal tokens, those with lower ids are kept. It may change the logits.
    """
    if k is None and p is None:
        return logits
    ranks = torch.arange(logits.shape[1], device=logits.device)
    for first in range(0, len(logits), ROWS_AT_ONCE):
        rows = slice(first, first + ROWS_AT_ONCE)
        ranked, ids = (logits[rows] + 0.0).sort(descending=True, stable=True)  # the sum makes -0 and 0 one value
        dropped = torch.zeros_like(ranked, dtype=torch.bool) if k is None else ranks >= k[rows, None]
        if p is not None:
            weights = ((ranked - ranked[:, :1]).exp() * UNIT).long().masked_fill_(dropped, 0)
            mass, share = weights.cumsum(1), p[rows, None].double()
            wanted = (mass[:, -1:] * share).ceil().long().clamp_(min=1)
            dropped |= (mass - weights >= wanted) & (share < 1)
        logits[rows].masked_fill_(torch.empty_like(dropped).scatter_(1, ids, dropped), -torch.inf)
    return logits


def install() -> None:
    """Replaces vLLM's function, also in the modules that have imported it by name."""
    stock = topk_topp_sampler.apply_top_k_top_p
    for name, module in list(sys.modules.items()):
        if name.startswith("vllm.") and vars(module).get("apply_top_k_top_p") is stock:
            vars(module)["apply_top_k_top_p"] = apply_top_k_top_p
