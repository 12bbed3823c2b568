"""Lets Tapseal audit an unchanged vLLM.

    vllm serve ... --worker-cls tapseal_vllm.Worker --middleware tapseal_vllm.Middleware

One part loads on any device. portable.py is its worker, middleware.py reports the run and the hashes that weights.py
makes, sampler.py has a top_p that no batch changes, and loop.py fits the work of idle.py between steps. On a GPU that
is all, and vLLM's own batch-invariant mode does the rest. rehearsal.py tries that before the server takes a request.

On processors vLLM has no such mode, so worker.py adds one. Batches, the prefix cache, chunked prefill, preemption and
several threads may all stay on. arithmetic.py has the changes, and selftest.py tries them on the loaded model before
the server takes a request.
"""

from . import releases

releases.check_portable()

from vllm.platforms import current_platform

from .portable import PortableWorker

# isort: split

from .middleware import Middleware

__all__ = ["Middleware", "PortableWorker", "Worker"]


def __getattr__(name: str) -> type[PortableWorker]:
    """Gives the Worker for this device. That for processors knows fewer releases, so it is loaded only when asked for."""
    if name != "Worker":
        raise AttributeError(name)
    if not current_platform.is_cpu():
        return PortableWorker
    releases.check_arithmetic()
    from .worker import Worker

    return Worker
