"""Checks that a new answer's key is still in force. See "Leases" in docs/spec/formats.md."""

import base64
from dataclasses import dataclass
from datetime import datetime, timedelta

from ._accord import Accord
from ._wire import Reader, Signature, expect

LEASE_TERM = 3600  # seconds
# A true tap's leases are seldom older than two minutes. From this many seconds on, a client asks the console whether the key has been
# replaced, and so need not give a thief the whole hour. It asks no more often than that, since its own clock may be fast.
SUSPECT_AFTER = 600
LAST_DATE = 1 << 37  # in the year 6325, so that a liar's date can be printed
MOST_REPLICAS = 6


@dataclass(frozen=True)
class Lease:
    date: int  # in seconds since 1970
    signature: Signature


def read_leases(header: str, tap: str, key: bytes) -> list[Lease]:
    """Decodes a response's header as leases of a tap's key, which it does not verify."""
    expect(header, "the answer has no header Tapseal-Lease: look for a proxy that drops it, or a tap of an earlier release")
    r, leased = Reader(base64.urlsafe_b64decode(header + "==")), bytes([len(tap.encode())]) + tap.encode() + key
    leases = []
    for _ in r.each():
        date = r.take(8)
        leases.append(Lease(min(int.from_bytes(date, "big"), LAST_DATE), r.signature(leased + date)))
    r.end()
    signers = [lease.signature.signer for lease in leases]
    expect(signers == sorted(set(signers)) and len(leases) <= MOST_REPLICAS, "the header Tapseal-Lease is malformed")
    return leases


def is_in_date(lease: Lease, sent: float) -> bool:
    return abs(lease.date - int(sent)) < LEASE_TERM


def valid_leases(accord: Accord, leases: list[Lease]) -> list[Lease]:
    """Returns those that replicas have signed."""
    return [lease for lease in leases if accord.is_lease(lease.signature)]


def why_out_of_date(valid: list[Lease], sent: float) -> str | None:
    """Returns None if two of some valid leases are in date for a request that was sent at the given time."""
    others = sorted(lease.date for lease in valid if not is_in_date(lease, sent))
    if len(valid) - len(others) >= 2:
        return None
    return (
        f"its key was not confirmed within an hour of the request: a replica confirmed it at {as_text(others[len(others) // 2])}, "
        f"and this machine's clock said {as_text(sent)}. If that clock is right, the key may be stolen, so tell the office"
    )


def as_text(date: float) -> str:
    """Writes seconds since 1970 as in RFC 3339."""
    return (datetime(1970, 1, 1) + timedelta(seconds=int(date))).isoformat() + "Z"
