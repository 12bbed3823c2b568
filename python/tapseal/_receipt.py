"""Receipts. See "Receipts" in docs/spec/formats.md."""

import base64
import hashlib
import re

from ._accord import Accord
from ._roster import Site
from ._wire import Reader, expect, includes, sha256, tag

OPEN, STOP, LENGTH, LAST_REASON = 0, 1, 2, 14  # the finish reasons that a client treats specially


class Receipt:
    """A decoded receipt, which has not been verified."""

    def __init__(self, text: str):
        expect(not text.startswith("ts1."), "a receipt of format version 1, which only a release of that version can check")
        expect(not re.match(r"ts[3-9]\.", text), "a receipt of a later format than this release reads, so upgrade it")
        data = base64.urlsafe_b64decode(text[len("ts2.") :] + "==")
        expect(text == "ts2." + base64.urlsafe_b64encode(data).decode().rstrip("="), "not a receipt")
        r = Reader(data)
        expect(r.uint(1) == 0, "its tap runs an earlier release than this package")
        (tap, lane), encoded_lane = r.span(lambda r: (r.name(), r.uint(8)))
        r.take(8)  # index
        tagged, self.pieces = divmod(r.uint(4), 1 << 31)
        self.root, lane_tag = r.take(32), r.take(16 * tagged)
        expect(not tagged or any(lane_tag), "empty tag")
        self.lane = encoded_lane + lane_tag  # what replicas vouch for
        expect(lane > 0, "the receipt is for lane 0, and lanes are numbered from 1")
        self.signature = r.signature(data[1 : r.at])
        expect(self.signature.signer == tap, f"the release of {tap!r} is signed by {self.signature.signer!r}")
        self.vouchers = [r.signature(self.lane) for _ in r.each()] if tagged else []
        self.leaf = r.uint(4)
        self.path = [r.take(32) for _ in r.each()]
        (_, self.endpoint, self.failures), self.preamble = r.span(lambda r: (r.take(32), r.name(), [r.take(16) for _ in r.each()]))
        self.coverage = data[r.at :]
        r.take(32)  # blind
        self.finish = r.uint(1)
        expect(self.finish <= LAST_REASON, "an unknown code for the finish reason")
        self.complete = self.finish in (STOP, LENGTH)
        r.take(12 * self.complete)  # the token counts
        self.closing = r.take(32 * (self.finish != OPEN))
        self.length = r.uint(8)
        r.end()
        self.text = text

    def may_end_with(self, rest: bytes) -> bool:
        """Reports whether rest can be all of the response that follows the receipt."""
        digest = sha256(rest)
        return digest == self.closing or (not self.complete and digest[:16] in self.failures)


class Sent:
    """The running hash of a request's body and of its response so far, without the tap's comments."""

    def __init__(self, request: bytes):
        request = request.strip(b" \t\r\n")
        self._hash = hashlib.sha256(b"\0" + tag("sent") + len(request).to_bytes(8, "big") + request)
        self._length = 0

    def add(self, response: bytes) -> None:
        self._hash.update(response)
        self._length += len(response)

    def check(self, accord: Accord, receipt: Receipt) -> None:
        """Raises unless the receipt is for all that has been added. The caller checks the receipt's signature."""
        expect(receipt.leaf < receipt.pieces, "the receipt is for no piece of its frame")
        expect(
            self.is_covered(accord, receipt),
            "the receipt is not for this request and response: look for a proxy that rewrites them",
        )

    def is_covered(self, under: Accord | Site, receipt: Receipt) -> bool:
        leaf = self._hash.copy()
        leaf.update(sha256(under.domain("receipt") + receipt.preamble) + receipt.coverage)
        included = includes(receipt.root, receipt.pieces, receipt.leaf, leaf.digest(), receipt.path)
        return included and receipt.length == self._length
