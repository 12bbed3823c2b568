"""Has the loaded model read the same tokens alone and in batches of many shapes, and compares the bits.

Kernels are chosen by the processor, the number of threads and the model's sizes, so only a test at each start can
show that the plugin is enough for them. It plays the scheduler's part, while the cache's blocks are still all free.
"""

import random
from collections.abc import Iterator
from dataclasses import dataclass
from enum import IntEnum
from uuid import uuid4

import torch
from vllm import SamplingParams
from vllm.model_executor.layers.linear import LinearBase
from vllm.v1.core.sched.output import NewRequestData, SchedulerOutput
from vllm.v1.worker.cpu_worker import CPUWorker

# How many tokens are compared. They end the context, where attention has the most tiles to sum.
TOKENS = 48


class NotInvariant(RuntimeError):
    def __init__(self, what: str) -> None:
        super().__init__(
            f"tapseal_vllm cannot make this model batch-invariant on this machine: {what}. Serve it without the "
            "plugin, with --max-num-seqs 1 --no-enable-prefix-caching --no-enable-chunked-prefill"
        )


class Role(IntEnum):
    """Says which blocks a span writes, so that the test needs only a few whatever the context."""

    HISTORY = 0  # one block, which stands for all the earlier blocks of every other span
    MATE = 1  # one block, written over and over, since nobody reads a batch-mate's results
    PROBE = 2  # as many as it takes, from this number on


@dataclass(frozen=True)
class Span:
    """The positions that one request computes in one step."""

    role: Role
    start: int
    end: int


class Bench:
    """Runs steps on a worker."""

    def __init__(self, worker: CPUWorker) -> None:
        self.worker, self.model = worker, worker.get_model()
        groups = worker.model_runner.kv_cache_config.kv_cache_groups
        self.block_sizes: list[int] = [group.kv_cache_spec.block_size for group in groups]
        self.end: int = worker.model_config.max_model_len - 1
        self.text = random.Random(0).choices(range(worker.model_config.get_vocab_size()), k=self.end)

    def blocks(self, span: Span, group: int) -> list[int]:
        size = self.block_sizes[group]
        first = (self.end - TOKENS if span.role == Role.PROBE else span.start) // size
        own = range((span.end - 1) // size + 1 - first)
        numbers = [Role.HISTORY] * first + [span.role + (i if span.role == Role.PROBE else 0) for i in own]
        return [1 + number * len(self.block_sizes) + group for number in numbers]  # vLLM reserves block 0

    def step(self, *spans: Span) -> torch.Tensor:
        """Runs the spans as one batch, and returns the last layer's rows for the first."""
        work = SchedulerOutput.make_empty()
        for span in spans:
            request = NewRequestData(
                req_id=uuid4().hex,
                prompt_token_ids=self.text,
                mm_features=[],
                sampling_params=SamplingParams(seed=1),
                pooling_params=None,
                block_ids=tuple(self.blocks(span, group) for group in range(len(self.block_sizes))),
                num_computed_tokens=span.start,
                lora_request=None,
            )
            work.scheduled_new_reqs.append(request)
            work.num_scheduled_tokens[request.req_id] = span.end - span.start
        work.total_num_scheduled_tokens = sum(work.num_scheduled_tokens.values())

        outputs: list[torch.Tensor] = []
        with self.model.register_forward_hook(lambda module, inputs, output: outputs.append(output.clone())):
            self.worker.execute_model(work)
        order = self.worker.sample_tokens(None).req_ids
        rows = outputs[0].split([work.num_scheduled_tokens[name] for name in order])

        ending = SchedulerOutput.make_empty()
        ending.finished_req_ids = set(order)
        self.worker.execute_model(ending)
        return rows[order.index(work.scheduled_new_reqs[0].req_id)]

    def mates(self, rows: int, most: int) -> Iterator[Span]:
        """Yields up to `most` requests that have about so many rows in all, and contexts of different lengths."""
        count = min(rows, most)
        for i in range(count):
            length = min((rows + i) // count, self.end)
            start = (self.end - length) * i // count
            yield Span(Role.MATE, start, start + length)


def sizes(most: int) -> list[int]:
    """Returns the numbers of rows to try: the smallest, then one above each power of two, and the largest."""
    return sorted({n for n in (2, 3, 4, 8, *(2**i + 1 for i in range(most.bit_length())), most) if n <= most})


def same_bits(a: torch.Tensor, b: torch.Tensor) -> bool:
    return bool(torch.equal(a.contiguous().view(torch.uint8), b.contiguous().view(torch.uint8)))


def check_products(model: torch.nn.Module, most_rows: int) -> None:
    """Multiplies numbers of very different sizes. A small model's own can add up exactly in any order."""
    layers = {(m.input_size, m.output_size): m for m in model.modules() if isinstance(m, LinearBase)}
    chance = torch.Generator().manual_seed(0)
    for layer in layers.values():
        normal = torch.randn(2, TOKENS, layer.input_size, generator=chance)
        x = (normal[0] * (2 * normal[1]).exp()).to(layer.params_dtype)
        alone = torch.cat([layer.quant_method.apply(layer, row) for row in x.split(1)])
        for rows in sizes(most_rows):
            chosen = torch.arange(rows) % TOKENS
            if not same_bits(layer.quant_method.apply(layer, x[chosen]), alone[chosen]):
                raise NotInvariant(f"a product of {rows} rows gets other bits than alone")


def run(worker: CPUWorker) -> None:
    """Raises NotInvariant if any batch changes a bit. The worker must have no requests and no cached prefix."""
    bench, limits = Bench(worker), worker.scheduler_config
    most_rows, first = limits.max_num_batched_tokens, bench.end - TOKENS
    history = min(max(bench.block_sizes), first)
    for role, start, end in (Role.HISTORY, 0, history), (Role.PROBE, first - first % max(bench.block_sizes), first):
        for at in range(start, end, most_rows):
            bench.step(Span(role, at, min(at + most_rows, end)))

    alone = torch.cat([bench.step(Span(Role.PROBE, at, at + 1)) for at in range(first, bench.end)])
    if not alone.isfinite().all():
        raise NotInvariant("its results are not finite, so they would hide any difference")

    for rows in sizes(most_rows):
        # A token that is being generated, and then all the tokens as chunks of a prompt. Rounding hides nearly every
        # change in the order of a sum, so a few rows could pass by luck.
        chunk = min(rows, TOKENS)
        for at, own in (0, 1), *((min(at, TOKENS - chunk), chunk) for at in range(0, TOKENS, chunk)):
            mates = bench.mates(rows - own, limits.max_num_seqs - 1)
            if not same_bits(bench.step(Span(Role.PROBE, first + at, first + at + own), *mates), alone[at : at + own]):
                raise NotInvariant(f"a request with {own} of a step's {rows} tokens gets other bits than alone")

    with torch.inference_mode():
        logits = torch.cat([bench.model.compute_logits(row) for row in alone.split(1)])
        for rows in sizes(limits.max_num_seqs):
            chosen = torch.arange(rows) % TOKENS
            if not same_bits(bench.model.compute_logits(alone[chosen]), logits[chosen]):
                raise NotInvariant(f"the logits of {rows} requests get other bits than alone")
        check_products(bench.model, most_rows)
