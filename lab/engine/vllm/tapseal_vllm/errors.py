"""Has vLLM's errors show whether a request or a shortage caused them, since checkers believe only the first kind.

vLLM says "Internal server error" of a grammar that is wrong or leads nowhere, but also if it lacks the memory to
compile one, or fails to load a cache. Such a request is aborted instead, and the others get words of their own.
"""

import re
import sys
from collections.abc import Iterable
from typing import Any

from vllm.entrypoints.serve.engine.protocol import ErrorInfo
from vllm.exceptions import GenerationError
from vllm.v1.core.sched.scheduler import Scheduler
from vllm.v1.engine.core import EngineCoreProc
from vllm.v1.request import Request, RequestStatus

finish_requests = Scheduler.finish_requests


def is_wrong_grammar(error: object) -> bool:
    """Only xgrammar's own checks give a time and a place in its source."""
    return isinstance(error, RuntimeError) and re.match(r"\[[\d:]+\] \S+:\d+: ", str(error)) is not None


def has_wrong_grammar(request: Request) -> bool:
    return is_wrong_grammar(request.structured_output_request and request.structured_output_request.grammar)


def may_be_shortage(error: BaseException | None) -> bool:
    """Goes by the types of an exception and of those that led to it. Native libraries raise RuntimeError."""
    if error is None:
        return False
    if isinstance(error, MemoryError | SystemError | TimeoutError) or isinstance(error, OSError) and error.errno:
        return True
    if isinstance(error, RuntimeError) and not isinstance(error, NotImplementedError) and not is_wrong_grammar(error):
        return True
    return may_be_shortage(error.__cause__ or error.__context__)


def mark_shortages() -> None:
    """Adds words that nodes know to each error that the HTTP server reports while it handles a shortage."""
    stock = ErrorInfo.__init__

    def init(info: ErrorInfo, /, **fields: Any) -> None:
        stock(info, **fields)
        if may_be_shortage(sys.exc_info()[1]):
            info.message += " (A resource may be temporarily unavailable.)"

    ErrorInfo.__init__ = init


def finish_or_abort(scheduler: Scheduler, ids: str | Iterable[str] | None, status: RequestStatus) -> list[Request]:
    finished: list[Request] = finish_requests(scheduler, ids, status)
    for request in finished:
        if request.status == RequestStatus.FINISHED_ERROR and not has_wrong_grammar(request):
            request.status = RequestStatus.FINISHED_ABORTED
    return finished


def install() -> None:
    """This works only if the scheduler is in the worker's process."""
    Scheduler.finish_requests = finish_or_abort
    EngineCoreProc._send_error_outputs_to_client = EngineCoreProc._send_abort_outputs_to_client


def raise_if_error(finish_reason: str | None, _request_id: str) -> None:
    """Replaces the HTTP server's method, if install has worked."""
    if finish_reason == "error":
        raise GenerationError("The request's grammar is wrong, or leads nowhere.")


def naming(handler: Any) -> Any:
    """Returns a handler of exceptions that gives the type of one without a message, such as a failed assertion."""

    async def handle(request: Any, error: Exception) -> Any:
        unnamed = not str(error) and not isinstance(error, OSError)
        return await handler(request, RuntimeError(type(error).__name__) if unnamed else error)

    return handle
