"""Has the engine answer the same requests alone, in batches of many sizes and from its cache, and compares the bits.

It is the self-test of a server whose arithmetic the plugin leaves to vLLM, as on GPUs. It goes through vLLM's own
scheduler, so it needs no code for the device, and covers the sampler, experts and parallel workers too. It cannot
choose each step's shape, as selftest.py does.
"""

import asyncio
import random
from dataclasses import dataclass
from typing import Any
from uuid import uuid4

from vllm import SamplingParams
from vllm.logger import init_logger
from vllm.sampling_params import RequestOutputKind

logger = init_logger("vllm.tapseal")  # vLLM shows only the loggers under its own name

# The length of an answer. The first requests of a batch must still be running when the last begin.
TOKENS = 32
SHORT_PROMPTS = [5, 16, 33, 47, 64, 129]
# The longest prompt reaches past the tiles into which attention divides its sums on GPUs.
LONGEST_PROMPT = 4096 + 128


class Failed(RuntimeError):
    def __init__(self, what: str) -> None:
        super().__init__(
            f"tapseal_vllm has found that answers here depend on the batch, so honest ones would not replay: {what}. "
            "Try another --attention-backend, or serve with --max-num-seqs 1 --no-enable-prefix-caching"
        )


@dataclass(frozen=True)
class Probe:
    prompt: list[int]
    sampling: dict[str, float]


def probes(vocabulary: int, room: int) -> list[Probe]:
    """Returns one for each way to sample that may have a kernel of its own. The last has a long prompt."""
    ways: list[dict[str, float]] = [
        {},
        {"temperature": 0},
        {"top_p": 0.8, "top_k": vocabulary - 1},  # as Tapseal sends a top_p
        {"top_k": 20},
        {"min_p": 0.05},
        {"frequency_penalty": 0.3, "repetition_penalty": 1.1},
        {},
    ]
    lengths = [*SHORT_PROMPTS, LONGEST_PROMPT]
    chance = random.Random(0)
    # Special tokens, such as those that stand for an image, are at either end of a vocabulary.
    usual = range(vocabulary // 4, vocabulary // 2)
    return [Probe(chance.choices(usual, k=min(length, room)), way) for length, way in zip(lengths, ways, strict=True)]


def sizes(most: int) -> list[int]:
    """Returns the sizes of batch to try: one above each power of two, and the largest."""
    return sorted({n for n in (*(2**i + 1 for i in range(most.bit_length())), most) if n <= most})


async def answer(engine: Any, probe: Probe, salt: str = "", tokens: int = TOKENS) -> list[tuple[int, list[float]]]:
    """Returns each token with its log-probabilities. With no salt, none of the prompt comes from the cache."""
    settings = SamplingParams(
        seed=1,
        max_tokens=tokens,
        ignore_eos=True,
        logprobs=2,
        output_kind=RequestOutputKind.FINAL_ONLY,
        **probe.sampling,
    )
    prompt = {"type": "token", "prompt_token_ids": probe.prompt, "cache_salt": salt or uuid4().hex}
    outputs = [output async for output in engine.generate(prompt, settings, uuid4().hex)]
    whole = outputs[-1].outputs[0]
    steps = zip(whole.token_ids, whole.logprobs, strict=True)
    # Of two tokens that are equally likely, either may be reported, so only the values are compared.
    return [(token, [step[token].logprob, *sorted(p.logprob for p in step.values())[-2:]]) for token, step in steps]


async def check_second_turn(engine: Any, probe: Probe) -> None:
    """A checker reads as a prompt the earlier answer that the operator's server generated, and kept in its cache."""
    room = engine.vllm_config.model_config.max_model_len - TOKENS
    tokens = min(
        2 * (engine.vllm_config.cache_config.block_size or TOKENS) + TOKENS, room // 2
    )  # only whole blocks are kept
    first, salt = Probe(probe.prompt[: room - tokens], probe.sampling), uuid4().hex
    said = [token for token, _ in await answer(engine, first, salt, tokens)]
    second = Probe(first.prompt + said, probe.sampling)
    if await answer(engine, second, salt) != await answer(engine, second):
        raise Failed(f"a second turn of {len(second.prompt)} tokens gets other bits from the cache than without")


async def run(engine: Any) -> None:
    """Raises Failed if any batch, or the cache, changes a bit. The engine must have no other requests."""
    config = engine.vllm_config
    model, limits = config.model_config, config.scheduler_config
    if model.runner_type != "generate":
        return  # `tapseal engine profile` tries its vectors
    most = min(limits.max_num_seqs, limits.max_num_queued_reqs or limits.max_num_seqs)
    if limits.max_num_queued_tokens:  # vLLM would refuse the rest of a batch
        most = min(most, max(1, limits.max_num_queued_tokens // max(SHORT_PROMPTS)))
    tried, salt = probes(model.get_vocab_size(), model.max_model_len - TOKENS), uuid4().hex
    alone = [await answer(engine, probe, f"{salt}{i}") for i, probe in enumerate(tried)]

    for i, probe in enumerate(tried):
        if await answer(engine, probe, f"{salt}{i}") != alone[i]:
            raise Failed(f"a prompt of {len(probe.prompt)} tokens gets other bits the second time")
    if config.cache_config.enable_prefix_caching:
        await check_second_turn(engine, tried[0])
        await check_second_turn(engine, tried[-1])
    for size in sizes(most):
        chosen = [(size + place) % (len(tried) - 1) for place in range(size)]
        if size == most:
            chosen[-1] = len(tried) - 1
        answers = await asyncio.gather(*(answer(engine, tried[i]) for i in chosen))
        if differing := sum(got != alone[i] for i, got in zip(chosen, answers, strict=True)):
            raise Failed(f"{differing} of {size} requests at once get other bits than alone")
    logger.info("tapseal_vllm has passed its self-test, with up to %d requests at once.", most)
