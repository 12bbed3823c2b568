"""The roster: the list of an operator's sites. See "Rosters" in docs/spec/formats.md."""

from dataclasses import dataclass

from ._wire import Reader, expect, sha256, signed_by, tag


@dataclass(frozen=True)
class Site:
    name: str
    accord: bytes  # its identity
    console: str
    joined: int
    left: int  # when it left the roster, or 0
    last_epoch: int

    def domain(self, purpose: str) -> bytes:
        return tag(purpose) + self.accord


def read_edition(r: Reader) -> tuple[int, bytes, list[bytes], list[Site]]:
    number, previous = r.uint(8), r.take(32)
    r.name()
    r.name()  # register
    keys = [r.take(32), r.take(32)]
    sites = [Site(r.name(), r.take(32), r.name(), r.uint(8), r.uint(8), r.uint(8)) for _ in r.each()]
    return number, previous, keys, sites


class Roster:
    """A chain of editions, which has been verified. The caller must compare id with one that it trusts."""

    def __init__(self, encoded: bytes):
        self.id, self.editions = b"", 0
        self.sites: list[Site] = []
        r, digest = Reader(encoded), bytes(32)
        signers: list[bytes] = []
        for _ in r.each():
            (number, previous, keys, sites), body = r.span(read_edition)
            kept = [s.accord for s in sites[: len(self.sites)]] == [s.accord for s in self.sites]
            follows = number == self.editions + 1 and previous == digest and sites and kept
            expect(follows, f"edition {number} does not follow the one before")
            message = tag("roster") + body
            for key in signers or keys:
                expect(signed_by(key, r.take(64), message), f"edition {number} lacks a party's signature")
            digest, signers = sha256(message), keys
            self.id, self.editions, self.sites = self.id or digest, number, sites
        r.end()
