"""Checks one exchange as its response arrives, by the steps under "Receipts" in docs/spec/formats.md."""

import base64
import functools
import json
import sys
from collections.abc import Iterator
from contextlib import contextmanager

from ._accord import Accord
from ._console import Console
from ._lease import SUSPECT_AFTER, as_text, is_in_date, read_leases, valid_leases, why_out_of_date
from ._receipt import OPEN, Receipt, Sent
from ._wire import expect

RECEIPT_COMMENT = b": tapseal-receipt "
INTERIM_COMMENT = b": tapseal-interim "
KEEP_ALIVE = b": keep-alive"
MAX_RESPONSE = 256 << 20  # far above the longest answer


class ReceiptError(Exception):
    """Says why an answer must not be believed.

    Its code is "missing" if there was no receipt, "invalid" if a receipt is not for this exchange, or "truncated" if a stream
    stopped before its last event. It is "out-of-date" if replicas did not confirm the answer's key within an hour of this
    machine's time: either a clock is wrong, or the key is stolen.

    It is no error of httpx2, which libraries would answer by sending the prompt again.
    """

    def __init__(self, code: str, message: str):
        super().__init__(code, message)
        self.code = code

    def __str__(self) -> str:
        return str(self.args[1])


@functools.cache
def derived_from(*others: type) -> type[ReceiptError]:
    return type("ReceiptError", (ReceiptError, *others), {"__reduce__": lambda error: (ReceiptError, error.args)})


def receipt_error(code: str, message: str) -> ReceiptError:
    """Anthropic's library sends the prompt again after any error but its own. So if it is loaded, this is one of those too."""
    theirs = getattr(sys.modules.get("anthropic"), "AnthropicError", None)
    return (derived_from(theirs) if isinstance(theirs, type) else ReceiptError)(code, message)


def missing_receipt() -> ReceiptError:
    return receipt_error("missing", "the answer has no receipt, so it may have gone around the audit")


@contextmanager
def or_invalid() -> Iterator[None]:
    """Turns any way in which a check fails into a ReceiptError. Nothing quotes the text, which is why the cause is dropped."""
    try:
        yield
    except ReceiptError:
        raise
    except Exception as error:
        reason = error if type(error) is ValueError else "it is malformed"
        raise receipt_error("invalid", f"the receipt is invalid: {reason}") from None


def refusal_in(stream: bytes) -> bytes:
    """Returns the error event with which a stream begins, and raises if there is none.

    No receipt covers it, so it is written anew, in a form that every client takes for an error and nothing else.
    """
    line = stream.removeprefix(b"event: error\n").partition(b"\n")[0]
    try:
        event = json.loads(line[len("data: ") :]) if line.startswith(b"data: ") else None
    except (ValueError, RecursionError):
        event = None
    if not (isinstance(event, dict) and isinstance(event.get("error"), dict) and event["error"]):
        raise missing_receipt()
    kept = {name: event[name] for name in ("error", "code", "message", "param", "sequence_number") if name in event}
    return f"event: error\ndata: {json.dumps({'type': 'error'} | kept)}\n\n".encode()


class Exchange:
    """One request and its response. Give it each part of the body with feed, and then call end.

    Both return the bytes that a valid receipt now covers, without a stream's receipt comments. Neither may be called after an error.
    """

    def __init__(
        self,
        console: Console,
        known: Accord | None,
        path: str,
        request: bytes,
        sent: float,
        streamed: bool,
        header_receipt: str,
        leases: str,
    ):
        self._known = known  # the accord as it was when the request was sent, unless that could go to any site
        self._console, self._request, self._streamed, self._header_receipt = console, request, streamed, header_receipt
        self._sent, self._leases = sent, leases
        self._leased = b""  # the key whose leases have been checked; a stream may outlast them
        self._first = ""  # a stream's first receipt
        self._size = 0
        self._partial = bytearray()  # an unstreamed body, or what follows a stream's last blank line
        self._events: list[bytes] = []  # those since the last receipt
        self._verified = bytearray()
        self._returned = 0  # how much of that
        self._path, self._hash = path, Sent(request)
        self._receipt: Receipt | None = None  # the latest that was checked

    def feed(self, data: bytes) -> bytes:
        searched = max(len(self._partial) - 1, 0)
        with or_invalid():
            self._size += len(data)
            expect(self._size <= MAX_RESPONSE, "the response is longer than any answer")
            self._partial += data
            if self._streamed and self._partial.find(b"\n\n", searched) >= 0:
                *blocks, self._partial = self._partial.split(b"\n\n")
                self._add(blocks)
        # A program may stop reading at the event that says why the answer ended. So that waits until the exchange can be saved.
        return b"" if self._receipt and self._receipt.complete else self._take()

    def end(self) -> bytes:
        with or_invalid():
            rest = b"".join(self._events) + self._partial
            if not self._streamed and self._header_receipt:
                self._check(rest, self._header_receipt)
                rest = b""
            if not self._receipt:
                return refusal_in(rest if self._streamed else b"")
            if not self._receipt.may_end_with(rest):
                expect(not rest, "what follows the receipt is not the tap's end of this response")
                raise receipt_error("truncated", "the stream stopped before its last event")
            self._verified += rest
        return self._take()

    def _take(self) -> bytes:
        start, self._returned = self._returned, len(self._verified)
        return bytes(self._verified[start:])

    def saved(self) -> dict[str, str] | None:
        """Returns an exchange that has ended, as "tapseal receipt verify" reads it, or None for a refusal."""
        if not self._receipt:
            return None
        request, response = (base64.b64encode(body).decode() for body in (self._request, self._verified))
        receipt = self._receipt.text
        return {"request": request, "response": response, "receipt": receipt, "path": self._path, "sent": as_text(self._sent)}

    def _add(self, blocks: list[bytearray]) -> None:
        """Takes some events and comments. The last receipt among them covers all that is before it, so it alone is checked."""
        receipt, covered = b"", 0
        for block in map(bytes, blocks):
            if block.startswith(RECEIPT_COMMENT):
                receipt, covered = block.removeprefix(RECEIPT_COMMENT), len(self._events)
                self._first = self._first or receipt.decode()
            elif block != KEEP_ALIVE and not block.startswith(INTERIM_COMMENT):
                self._events.append(block + b"\n\n")
        if receipt:
            events, self._events = self._events[:covered], self._events[covered:]
            self._check(b"".join(events), receipt.decode())

    def _check(self, more: bytes, text: str) -> None:
        """Checks the next bytes of the response against the receipt that follows them."""
        receipt = Receipt(text)
        self._hash.add(more)
        self._console = self._console.site(lambda site: self._hash.is_covered(site, receipt))
        accord, key = self._console.verify(receipt.signature)
        if receipt.vouchers or receipt.finish != OPEN or not self._receipt or receipt.lane != self._receipt.lane:
            self._check_vouchers(receipt)
        self._hash.check(accord, receipt)
        expect(self._path.endswith(receipt.endpoint), f"the receipt is for a request to {receipt.endpoint}")
        tap = receipt.signature.signer
        if key != self._leased:
            self._check_leases(accord, tap, key)
        # A client that knows better need not wait for the leases to end. But the true tap may have answered as it was being cut off.
        if not accord.lists_tap(tap) and tap not in self._console.retired:
            self._console.recheck(every=60)  # Its retirement may have begun by now.
        retired = self._console.has_retired(tap)
        if retired or (self._known or accord).key_was_replaced(receipt.signature):
            on_record = self._console.is_on_record(receipt.signature)
            expect(on_record, "its key has been replaced or retired, and the office does not say that the answer is on record")
        if retired:
            self._console.recheck(every=5)  # It still records, so it may have been listed again.
        self._receipt = receipt
        self._verified += more

    def _check_leases(self, accord: Accord, tap: str, key: bytes) -> None:
        leases = read_leases(self._leases, tap, key)
        valid = valid_leases(accord, leases)
        if len(valid) < 2 or why_out_of_date(valid, self._sent):
            self._console.recheck(every=1)  # Replicas may have new keys.
            valid = valid_leases(self._console.accord or accord, leases)
        expect(len(valid) >= 2, "no two replicas confirm that its key is in force")
        if why := why_out_of_date(valid, self._sent):
            raise receipt_error("out-of-date", f"the receipt is invalid: {why}")
        in_date = [lease for lease in valid if is_in_date(lease, self._sent)]
        if any(self._sent - lease.date >= SUSPECT_AFTER for lease in in_date[:2]):
            self._console.recheck(every=SUSPECT_AFTER, tries=1, timeout=2)
            self._known = self._console.accord
        if len(valid) < len(leases):  # The console may be down by the time that an answer depends on the unknown key.
            self._console.recheck_aside(every=60)
        self._leased = key

    def _check_vouchers(self, receipt: Receipt) -> None:
        """In the middle of a stream, a receipt may rest on the vouchers of the first."""
        vouched = Receipt(self._first) if self._first and not receipt.vouchers and receipt.finish == OPEN else receipt
        self._console.verify_vouchers(vouched.vouchers if vouched.lane == receipt.lane else [])
