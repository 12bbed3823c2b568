"""vLLM's own worker for this device, which also says what it has loaded. It changes none of the model's arithmetic."""

from vllm.platforms import current_platform

if current_platform.is_cpu():  # vLLM needs this before its other modules
    from vllm.v1.worker.cpu_worker import CPUWorker as StockWorker
elif current_platform.is_cuda_alike():
    from vllm.v1.worker.gpu_worker import Worker as StockWorker
else:
    raise ImportError("tapseal_vllm knows only processors, and GPUs that vLLM drives through CUDA or ROCm")

# isort: split

import secrets
from importlib.util import find_spec
from typing import Any
from unittest import mock

import torch
from vllm import envs
from vllm.config import VllmConfig
from vllm.lora.lora_model import LoRAModel
from vllm.lora.request import LoRARequest
from vllm.lora.worker_manager import WorkerLoRAManager
from vllm.model_executor.model_loader import base_loader

from . import errors, idle, loop, sampler, weights


def unsupported_anywhere(config: VllmConfig) -> dict[str, bool]:
    """Says of each setting whether the server has it, if it would not replay, or could change the weights in a run."""
    parallel, on_gpu, idles = config.parallel_config, not current_platform.is_cpu(), loop.tick() is not None
    alone = parallel.distributed_executor_backend == "uni" and parallel.data_parallel_size == 1
    lacks_kernels = idle.BY_TRITON and find_spec("tapseal_gpu") is None
    return {
        "a GPU without VLLM_BATCH_INVARIANT=1": on_gpu and not envs.VLLM_BATCH_INVARIANT,
        "speculative decoding": config.speculative_config is not None,
        "--enable-eplb, which moves experts as the load changes": parallel.enable_eplb,
        "VLLM_ALLOW_RUNTIME_LORA_UPDATING (use --lora-modules)": envs.VLLM_ALLOW_RUNTIME_LORA_UPDATING,
        "VLLM_SERVER_DEV_MODE": envs.VLLM_SERVER_DEV_MODE,
        "idle work on a GPU without tapseal_gpu (pip install ./idle/gpu)": idles and lacks_kernels,
        "idle work with data parallelism, or without --distributed-executor-backend uni": idles and not alone,
    }


def refuse(unsupported: dict[str, bool]) -> None:
    if found := [what for what, present in unsupported.items() if present]:
        raise ValueError(f"tapseal_vllm does not support {', or '.join(found)}")


class PortableWorker(StockWorker):
    """It allows experts, parallel workers and images. The middleware runs rehearsal.py on it before it serves."""

    # Checkers believe any rejection from a server whose shortages the plugin knows. This word in the run says that
    # it does not.
    caveat = " portable"
    tests_itself = False

    def __init__(self, vllm_config: VllmConfig, *args: Any, **kwargs: Any) -> None:
        refuse(unsupported_anywhere(vllm_config))
        errors.install()
        if sampler.is_needed():
            sampler.install()
        super().__init__(vllm_config, *args, **kwargs)
        self.run = secrets.token_hex(16) + self.caveat
        self.weights = ""
        self.adapters: dict[str, str] = {}  # their hashes, by name

    def identity(self) -> dict[str, Any]:
        """Tells the middleware what this worker has loaded."""
        executor = self.vllm_config.parallel_config.distributed_executor_backend
        return {
            "run": self.run,
            "weights": self.weights,
            "adapters": self.adapters,
            "schedules": executor == "uni",
            "tests_itself": self.tests_itself,
        }

    def load_model(self, **kwargs: Any) -> None:
        """Hashes the weights once they are in memory, and before they are packed for this device's kernels."""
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
        if (tick := loop.tick()) is not None:
            loop.Idler(tick).install()  # now, since it keeps some memory, and vLLM's cache will take the rest

    def load_adapter(self, request: LoRARequest) -> LoRAModel:
        """vLLM reads an adapter's files again if it had no room to keep it, so they are hashed each time."""
        adapter = WorkerLoRAManager._load_adapter(self.model_runner.lora_manager, request)
        tensors: dict[str, torch.Tensor] = {}
        for name, layer in adapter.loras.items():
            layer.lora_a, layer.lora_b = layer.lora_a.clone(), layer.lora_b.clone()  # they may be maps of the file
            scaling = torch.tensor(layer.scaling, dtype=torch.float64)
            tensors |= {f"{name}.a": layer.lora_a, f"{name}.b": layer.lora_b, f"{name}.scaling": scaling}
        digest = weights.digest(tensors, parent=self.weights)
        if self.adapters.setdefault(request.lora_name, digest) != digest:
            raise ValueError(f"the adapter in {request.lora_path} has changed since vLLM started")
        return adapter
