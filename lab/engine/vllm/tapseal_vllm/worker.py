"""The class that vLLM's --worker-cls names on a processor."""

from typing import Any

import torch
from vllm.config import VllmConfig
from vllm.logger import init_logger
from vllm.lora.lora_model import LoRAModel
from vllm.lora.request import LoRARequest
from vllm.v1.core.sched.output import GrammarOutput
from vllm.v1.outputs import AsyncModelRunnerOutput, ModelRunnerOutput
from vllm.v1.worker.worker_base import CompilationTimes

from . import arithmetic, portable, selftest

logger = init_logger("vllm.tapseal")  # vLLM shows only the loggers under its own name


def unsupported_here(config: VllmConfig) -> dict[str, bool]:
    """Says of each setting whether the server has it, if it has arithmetic that the self-test would not reach."""
    model = config.model_config
    return {
        "the second model runner (set VLLM_USE_V2_MODEL_RUNNER=0)": config.use_v2_model_runner,
        "adapters in float32": config.lora_config is not None and config.lora_config.lora_dtype == torch.float32,
        "tensor or pipeline parallelism": config.parallel_config.world_size > 1,
        "mixtures of experts": model.is_moe,
        "recurrent layers": model.is_hybrid or model.is_attention_free,
        "encoders, as for images": model.is_multimodal_model or model.is_encoder_decoder,
        "models that generate no text": model.runner_type != "generate",
        f"contexts of under {2 * selftest.TOKENS} tokens": model.max_model_len < 2 * selftest.TOKENS,
    }


class Worker(portable.PortableWorker):
    caveat = ""
    tests_itself = True

    def __init__(self, vllm_config: VllmConfig, *args: Any, **kwargs: Any) -> None:
        portable.refuse(portable.unsupported_anywhere(vllm_config) | unsupported_here(vllm_config))
        arithmetic.install()
        vllm_config.additional_config["tapseal_vllm"] = 1  # keeps its compiled models apart from stock vLLM's on disk
        super().__init__(vllm_config, *args, **kwargs)

    def load_adapter(self, request: LoRARequest) -> LoRAModel:
        adapter = super().load_adapter(request)
        if any("lm_head" in name for name in adapter.loras):
            raise ValueError(f"tapseal_vllm does not support adapters of lm_head, such as {request.lora_path}")
        return adapter

    def compile_or_warm_up_model(self) -> CompilationTimes:
        """vLLM calls this last before it serves, and exits if it raises an exception."""
        selftest.run(self)
        logger.info("tapseal_vllm has passed its self-test.")
        return super().compile_or_warm_up_model()

    def sample_tokens(self, grammar_output: GrammarOutput | None) -> ModelRunnerOutput | AsyncModelRunnerOutput:
        """Lets a request with a seed survive chunked prefill and preemption.

        vLLM samples after each chunk, discards the token, and rewinds the request's generator. Only a GPU's generator
        can be rewound, so we hide it in those steps.
        """
        generators = self.model_runner.input_batch.generators
        discarded = self.model_runner.discard_request_mask.np
        hidden = {row: generators.pop(row) for row in list(generators) if discarded[row]}
        try:
            return super().sample_tokens(grammar_output)
        finally:
            generators.update(hidden)
