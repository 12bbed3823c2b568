"""The card, or the processor that stands in for it with TRITON_INTERPRET=1. That gives right bits, and no speed."""

from collections.abc import Callable

import torch
import triton

REAL: bool = not triton.knobs.runtime.interpret
DEVICE = "cuda" if REAL else "cpu"


def mark() -> Callable[[], None]:
    """Returns a function that waits until the card has done all that this thread has queued so far."""
    if not REAL:
        return lambda: None
    wait: Callable[[], None] = torch.cuda.current_stream().record_event().synchronize
    return wait


def finish() -> None:
    mark()()


class Room:
    """Memory on the card that is kept between uses. An engine takes all that is free when it starts."""

    def __init__(self, dtype: torch.dtype) -> None:
        self.kept = torch.empty(0, dtype=dtype, device=DEVICE)

    def matrix(self, rows: int, width: int) -> torch.Tensor:
        """Returns a matrix with any entries, in the place of the last."""
        if len(self.kept) < rows * width:
            self.kept = self.kept.new_empty(rows * width)
        return self.kept[: rows * width].view(rows, width)
