"""The class that vLLM's --worker-cls names."""

from vllm.v1.worker.cpu_worker import CPUWorker  # vLLM needs this before its other modules

# isort: split

import secrets
from typing import Any
from unittest import mock

import torch
from vllm import envs
from vllm.config import VllmConfig
from vllm.logger import init_logger
from vllm.lora.lora_model import LoRAModel
from vllm.lora.request import LoRARequest
from vllm.lora.worker_manager import WorkerLoRAManager
from vllm.model_executor.model_loader import base_loader
from vllm.v1.core.sched.output import GrammarOutput
from vllm.v1.outputs import AsyncModelRunnerOutput, ModelRunnerOutput
from vllm.v1.worker.worker_base import CompilationTimes

from . import arithmetic, errors, loop, selftest, weights

logger = init_logger("vllm.tapseal")  # vLLM shows only the loggers under its own name


def check_settings(config: VllmConfig) -> None:
    """Refuses whatever has arithmetic that the self-test would not reach, or could change the weights in a run."""
    model, parallel = config.model_config, config.parallel_config
    unsupported = {
        "devices other than processors (try VLLM_BATCH_INVARIANT=1)": config.device_config.device_type != "cpu",
        "the second model runner (set VLLM_USE_V2_MODEL_RUNNER=0)": config.use_v2_model_runner,
        "speculative decoding": config.speculative_config is not None,
        "adapters in float32": config.lora_config is not None and config.lora_config.lora_dtype == torch.float32,
        "VLLM_ALLOW_RUNTIME_LORA_UPDATING (use --lora-modules)": envs.VLLM_ALLOW_RUNTIME_LORA_UPDATING,
        "VLLM_SERVER_DEV_MODE": envs.VLLM_SERVER_DEV_MODE,
        "tensor or pipeline parallelism": parallel.world_size > 1,
        "idle work with data parallelism, or without --distributed-executor-backend uni": loop.tick() is not None
        and (parallel.distributed_executor_backend != "uni" or parallel.data_parallel_size > 1),
        "mixtures of experts": model.is_moe,
        "recurrent layers": model.is_hybrid or model.is_attention_free,
        "encoders, as for images": model.is_multimodal_model or model.is_encoder_decoder,
        "models that generate no text": model.runner_type != "generate",
        f"contexts of under {2 * selftest.TOKENS} tokens": model.max_model_len < 2 * selftest.TOKENS,
    }
    if found := [what for what, present in unsupported.items() if present]:
        raise ValueError(f"tapseal_vllm does not support {', or '.join(found)}")


class Worker(CPUWorker):
    def __init__(self, vllm_config: VllmConfig, *args: Any, **kwargs: Any) -> None:
        check_settings(vllm_config)
        arithmetic.install()
        errors.install()
        if (tick := loop.tick()) is not None:
            loop.Idler(tick).install()
        vllm_config.additional_config["tapseal_vllm"] = 1  # keeps its compiled models apart from stock vLLM's on disk
        super().__init__(vllm_config, *args, **kwargs)
        self.run = secrets.token_hex(16)
        self.weights = ""
        self.adapters: dict[str, str] = {}  # their hashes, by name

    def identity(self) -> dict[str, Any]:
        """Tells the middleware what this worker has loaded."""
        executor = self.vllm_config.parallel_config.distributed_executor_backend
        return {"run": self.run, "weights": self.weights, "adapters": self.adapters, "schedules": executor == "uni"}

    def load_model(self, **kwargs: Any) -> None:
        """Hashes the weights once they are in memory, and before they are packed for this processor's kernels."""
        pack = base_loader.process_weights_after_loading

        def hash_and_pack(model: torch.nn.Module, *args: Any, **kwargs: Any) -> None:
            self.weights = weights.digest(dict(model.named_parameters()))
            pack(model, *args, **kwargs)

        with mock.patch.object(base_loader, "process_weights_after_loading", hash_and_pack):
            super().load_model(**kwargs)
        if not self.weights:
            raise ValueError("tapseal_vllm cannot hash the weights with this --load-format")
        if self.lora_config:
            self.model_runner.lora_manager._load_adapter = self.load_adapter

    def load_adapter(self, request: LoRARequest) -> LoRAModel:
        """vLLM reads an adapter's files again if it had no room to keep it, so they are hashed each time."""
        adapter = WorkerLoRAManager._load_adapter(self.model_runner.lora_manager, request)
        tensors: dict[str, torch.Tensor] = {}
        for name, layer in adapter.loras.items():
            if "lm_head" in name:
                raise ValueError(f"tapseal_vllm does not support adapters of lm_head, such as {request.lora_path}")
            layer.lora_a, layer.lora_b = layer.lora_a.clone(), layer.lora_b.clone()  # they may be maps of the file
            scaling = torch.tensor(layer.scaling, dtype=torch.float64)
            tensors |= {f"{name}.a": layer.lora_a, f"{name}.b": layer.lora_b, f"{name}.scaling": scaling}
        digest = weights.digest(tensors, parent=self.weights)
        if self.adapters.setdefault(request.lora_name, digest) != digest:
            raise ValueError(f"the adapter in {request.lora_path} has changed since vLLM started")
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
