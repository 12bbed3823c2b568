"""Says which releases of vLLM each part knows. The plugin replaces private functions, which any release may change."""

import vllm

OLDEST, NEWEST = (0, 32), (0, 36)
ARITHMETIC = "0.32.0"  # another may vary in places that the self-test does not reach
CHAT_LOOPS = "0.32.0", "0.36.0"  # compact.py has been tested with these; others send stock events


def series() -> tuple[int, int]:
    major, minor, *_ = vllm.__version__.split(".")
    return int(major), int(minor)


def check_portable() -> None:
    if not OLDEST <= series() <= NEWEST:
        known = " to ".join(f"{major}.{minor}" for major, minor in (OLDEST, NEWEST))
        raise ImportError(f"tapseal_vllm does not know vLLM {vllm.__version__}; install a release from {known}")


def check_arithmetic() -> None:
    if vllm.__version__.partition("+")[0] != ARITHMETIC:
        raise ImportError(f"tapseal_vllm does not know vLLM {vllm.__version__} on processors; install {ARITHMETIC}")


def knows_chat_loop() -> bool:
    return vllm.__version__.partition("+")[0] in CHAT_LOOPS
