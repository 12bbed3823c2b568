"""What the responses of the two APIs share. See "Every other byte" in docs/spec/formats.md."""

from abc import ABC, abstractmethod
from collections import deque
from typing import Any

from ._receipt import REJECTED, Receipt, Transcript
from ._request import Object, Request
from ._wire import expect

NOT_AN_ANSWER = "the response is not an answer as a tap writes it"

# The type and the message of each error with which a tap can end a stream.
STREAM_ERRORS = {
    "unavailable": ("server_error", "The request cannot be served now. Try again shortly."),
    "over_age": ("server_error", "The answer took longer than the accord allows."),
    "slow_reader": ("invalid_request_error", "The stream was aborted because it was read too slowly."),
    "rejected_by_engine": (
        "invalid_request_error",
        "The inference server could not handle this request. Check its tools, schemas and images, and the order of its messages.",
    ),
}


class Answer(ABC):
    """Reads a response into a transcript, and writes it again as a tap would have.

    The reading can be lax, because the caller compares the bytes. The ending is written from the receipt, so the comparison also
    shows that the two agree.
    """

    def __init__(self, request: Request, receipt: Receipt, transcript: Transcript):
        self.request, self.transcript = request, transcript
        self.receipt = receipt  # the caller replaces it with the one that covers what is read next
        self.id, self.created = receipt.id, receipt.created
        self.expected: deque[str] = deque()  # the server-sent events that must come next, without their blank lines
        self.ended = False  # nothing may follow those

    @abstractmethod
    def read_whole(self, body: Any) -> Object:
        """Reads an unstreamed response, and returns the tap's."""

    @abstractmethod
    def read_events(self, events: list[Any]) -> None:
        """Reads the data of the server-sent events up to a receipt, and adds the tap's events to expected. It stops once ended is set."""

    def numbered_id(self, prefix: str, index: int) -> str:
        return f"{prefix}_{self.id}{index:04x}"

    def expect_complete(self) -> None:
        expect(self.receipt.complete, "the response is complete, but the receipt says that it is not")

    def stream_error(self, code: str) -> Object:
        """Returns the tap's own error for a code. Nobody on the way may put other words there."""
        expect(not self.receipt.complete, "the response ends with an error, but the receipt says that the answer is complete")
        expect(code in STREAM_ERRORS and (code != "rejected_by_engine" or self.receipt.finish == REJECTED), NOT_AN_ANSWER)
        kind, message = STREAM_ERRORS[code]
        return {"message": message, "type": kind, "param": None, "code": code}
