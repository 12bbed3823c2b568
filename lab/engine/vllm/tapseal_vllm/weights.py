"""Hashes weights as vLLM holds them in memory. So the hash covers the data type, and not how they were stored.

Profiles hold these hashes, and nodes refuse a server that reports another. So never change what is hashed.
"""

import hashlib
import json
from collections.abc import Mapping, Sequence
from concurrent.futures import ThreadPoolExecutor

import torch


def digest(tensors: Mapping[str, torch.Tensor], parent: str = "") -> str:
    """Returns a SHA-256, in hexadecimal. An adapter's parent is the digest of its base model."""

    def describe(name: str) -> tuple[str, str, list[int], str]:
        tensor = tensors[name].detach()
        raw = tensor.cpu().contiguous().view(-1).view(torch.uint8).numpy()
        return name, str(tensor.dtype), list(tensor.shape), hashlib.sha256(raw).hexdigest()

    with ThreadPoolExecutor(torch.get_num_threads()) as threads:
        listing = ["tapseal/weights/1", parent, *threads.map(describe, sorted(tensors))]
    return hashlib.sha256(json.dumps(listing).encode()).hexdigest()


def of_all(parts: Sequence[str]) -> str:
    """Returns the digest of a model that parallel workers share, given theirs in the order of their ranks."""
    if len(parts) == 1:
        return parts[0]
    return hashlib.sha256(json.dumps(["tapseal/parts/1", *parts]).encode()).hexdigest()
