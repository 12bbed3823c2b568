"""The accord: the agreement that lists every node's key. See "The accord" and "Statements" in docs/spec/formats.md."""

from dataclasses import dataclass

from ._wire import Reader, Signature, expect, sha256, signed_by, tag


@dataclass(frozen=True)
class Terms:
    """What a client needs of one set of terms."""

    operator: bytes
    keys: dict[tuple[str, str], bytes]  # by a node's name and role


def read_terms(r: Reader, before: "Accord | None" = None) -> Terms:
    """Reads the first terms, or those of the next amendment of an accord."""
    r.name()
    r.take(32)  # nonce
    operator = r.take(32)
    r.take(3 * 32)  # opening_key, draw_key and checkers_draw_key
    r.take(9 * 8 + 2 * 4)  # the policy's durations, samples and max_body
    r.take(4)  # max_tokens
    r.take(4 + 5 * 8 + 4)  # its budgets and volume
    accelerators = r.uint(4)
    r.take(36 + (9 if accelerators else 0))  # the rest of Compute
    parts = r.uint(1)
    expect(parts < 4, "the policy has unknown parts")
    if parts & 1:
        r.take(47)  # Schedule
    if parts & 2:
        for _ in r.each():  # its optional keys
            r.name()
            r.take(8)
    models = 0
    for _ in r.each():
        r.name()
        skip_profile(r)
        models += 1
    keys = dict(read_node(r) for _ in r.each())
    if before and not models and not keys:
        keys = read_edits(r, before)
    return Terms(operator, keys)


def read_edits(r: Reader, before: "Accord") -> dict[tuple[str, str], bytes]:
    """Reads what an amendment has in place of the lists of models and nodes, and returns the keys that result."""
    expect(r.take(32) == before.version, "an amendment was made for other terms")
    for _ in r.each():
        skip_profile(r)
    for _ in r.each():  # the runs of models
        r.take(2 * 4)
        for _ in r.each():
            r.name()
            r.take(32)
    old, kept = list(before.versions[-1].keys.items()), 0
    keys: dict[tuple[str, str], bytes] = {}
    for _ in r.each():
        start, count = r.uint(4), r.uint(4)
        kept += count
        expect(max(kept, start + count) <= len(old), "an amendment keeps more nodes than there were")
        keys.update(old[start : start + count])
        keys.update(read_node(r) for _ in r.each())
    return keys


def skip_profile(r: Reader) -> None:
    r.name()  # engine
    r.take(3 * 32)  # weights, tokenizer and template
    for _ in ("build", "flags", "hardware"):
        r.name()
    r.take(4)  # context
    for _ in r.each():
        r.name()  # accepts
    r.take(2 + 2 * 8)  # the limits on metadata, and the work of a token
    for _ in r.each():  # known answers
        r.blob()
        r.take(3 * 4 + 1)
        r.blob()
        r.take(32)


def read_node(r: Reader) -> tuple[tuple[str, str], bytes]:
    name, role, key = r.name(), r.name(), r.take(32)
    r.name()  # addr
    r.name()  # public
    for _ in r.each():
        r.name()  # gateways
    r.name()  # party
    return (name, role), key


class Accord:
    """The first terms and their amendments, which have been verified. The caller must compare id with one that it trusts."""

    def __init__(self, encoded: bytes):
        r = Reader(encoded)
        first, first_encoded = r.span(read_terms)
        self.id = sha256(tag("accord") + first_encoded)
        self.version = self.id
        self.versions = [first]
        epoch = 0
        for _ in r.each():
            epoch = self._amend(r, epoch)
        r.end()

    def _amend(self, r: Reader, last_epoch: int) -> int:
        """Reads and applies an amendment, and returns the epoch from which it holds."""
        (number, epoch, terms), proposal = r.span(lambda r: (r.uint(8), r.uint(8), read_terms(r, self)))
        agreement = r.take(64)
        signature = r.signature(proposal + agreement)
        before = self.versions[-1]
        expect(number == len(self.versions) and epoch > last_epoch, f"amendment {number} does not follow the one before")
        expect(self._signed("amendment", signature, "office", [before]), f"amendment {number} lacks a valid signature by the office")
        agreed = signed_by(before.operator, agreement, self.domain("agreement") + proposal)
        expect(agreed, f"the operator did not sign amendment {number}")
        self.versions.append(terms)
        self.version = sha256(tag("version") + self.version + proposal)
        return epoch

    def domain(self, purpose: str) -> bytes:
        return tag(purpose) + self.id

    def key_of(self, release: Signature) -> bytes | None:
        """Returns the key with which a tap signed a release, if it is any that the tap has had."""
        return self._signing_key("release", release, "tap", self.versions)

    def is_lease(self, signature: Signature) -> bool:
        """Reports whether a replica signed a lease, with its newest key."""
        return self._signed("lease", signature, "replica", self.versions[-1:])

    def are_vouchers(self, vouchers: list[Signature]) -> bool:
        """Reports whether two replicas have vouched for a lane, with any keys that they have had."""
        are_two = len(vouchers) == 2 and vouchers[0].signer < vouchers[1].signer
        return are_two and all(self._signed("voucher", voucher, "replica", self.versions) for voucher in vouchers)

    def lists_tap(self, name: str) -> bool:
        """Reports whether the latest terms list a tap."""
        return (name, "tap") in self.versions[-1].keys

    def key_was_replaced(self, release: Signature) -> bool:
        """Reports whether a release is signed with an earlier key than the last that is listed for its tap.

        Such a key may have been stolen, and its own tap is cut off within a second or so. A tap that is retired keeps its key, since
        it serves on for a while.
        """
        tap = (release.signer, "tap")
        listed = [terms for terms in self.versions if tap in terms.keys]
        return self._signed("release", release, "tap", [terms for terms in listed if terms.keys[tap] != listed[-1].keys[tap]])

    def _signed(self, kind: str, signature: Signature, role: str, versions: list[Terms]) -> bool:
        return self._signing_key(kind, signature, role, versions) is not None

    def _signing_key(self, kind: str, signature: Signature, role: str, versions: list[Terms]) -> bytes | None:
        keys = {terms.keys.get((signature.signer, role)) for terms in versions}
        return next((key for key in keys if key and signed_by(key, signature.value, self.domain(kind) + signature.signed)), None)
