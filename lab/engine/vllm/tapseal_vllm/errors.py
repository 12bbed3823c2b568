"""Has vLLM's errors show whether a request or a shortage caused them, since checkers believe only the first kind.

vLLM says "Internal server error" of a grammar that is wrong or leads nowhere, but also if it lacks the memory to
compile one, or fails to load a cache. Such a request is aborted instead, and the others get words of their own.
"""

import re
from collections.abc import Iterable
from typing import Any

from vllm.exceptions import GenerationError
from vllm.v1.core.sched.scheduler import Scheduler
from vllm.v1.engine.core import EngineCoreProc
from vllm.v1.request import Request, RequestStatus

finish_requests = Scheduler.finish_requests


def has_wrong_grammar(request: Request) -> bool:
    """Only xgrammar's own checks give a time and a place in its source."""
    error = request.structured_output_request and request.structured_output_request.grammar
    return isinstance(error, RuntimeError) and re.match(r"\[[\d:]+\] \S+:\d+: ", str(error)) is not None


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
