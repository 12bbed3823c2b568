"""Makes an unchanged vLLM on processors give a token the same bits in any batch.

    vllm serve ... --worker-cls tapseal_vllm.Worker --middleware tapseal_vllm.Middleware

Batches, the prefix cache, chunked prefill, preemption and several threads may all stay on. arithmetic.py has the
changes, selftest.py tries them on the loaded model before the server takes a request, and worker.py joins the two.
middleware.py reports the run, and the hashes that weights.py makes. loop.py fits the work of idle.py between steps.
"""

import vllm

# The plugin replaces private functions, and another release may vary in places that the self-test does not reach.
KNOWN_RELEASES = ("0.32.0",)

if vllm.__version__.partition("+")[0] not in KNOWN_RELEASES:
    raise ImportError(f"tapseal_vllm does not know vLLM {vllm.__version__}; install {' or '.join(KNOWN_RELEASES)}")

from .worker import Worker

# isort: split

from .middleware import Middleware

__all__ = ["Middleware", "Worker"]
