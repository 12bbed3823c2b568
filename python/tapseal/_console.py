"""Fetches the accord from the office's console, which need not be trusted, since the accord's identity is pinned."""

import base64
import re
import threading
import time
from collections.abc import Callable
from contextlib import suppress
from typing import Any, TypeVar

import httpx2

from ._accord import Accord
from ._roster import Roster, Site
from ._wire import Signature, expect

MAX_TRIES = 30  # a second apart, while the office limits the rate

T = TypeVar("T")


class Console:
    """Holds the latest accord that a console has shown. It is safe for concurrent use.

    A register shows a roster instead. It then has no accord, and holds a Console for each site.
    """

    def __init__(self, url: str, accord_id: str, http_options: dict[str, Any], site: Site | None = None):
        expect(accord_id, "pin the accord's identity, in accord_id: get it from somebody whom you trust")
        expect(re.fullmatch("[0-9a-fA-F]{64}", accord_id), "an accord's identity is 64 hexadecimal digits")
        expect(url.startswith(("https://", "http://")), "the console's address must start with https:// or http://")
        self._url, self._http_options = url.rstrip("/") + "/api/v1", http_options
        self._id = bytes.fromhex(accord_id)
        self._refreshing = threading.Lock()
        self.retired: list[str] = []  # taps, by the console's word; it only ever has their new answers looked up
        self._rechecking, self._rechecked = threading.Lock(), float("-inf")
        self._site = site
        self._register: Console | None = None  # of a site
        self._accord: Accord | None = None
        self._sites: dict[Site, Console] = {}
        self._editions = 0
        if not site:
            self._refresh()

    @property
    def accord(self) -> Accord | None:
        return self._accord

    def has_retired(self, tap: str) -> bool:
        return tap in self.retired or bool(self._site and self._site.left)

    def site(self, covers: Callable[[Site], bool]) -> "Console":
        """Returns the console of the site under whose accord a receipt covers its exchange, or else raises."""
        if not self._sites:
            return self
        if not any(map(covers, self._sites)):
            with self._refreshing, suppress(ValueError, httpx2.HTTPError):
                self._refresh()
        found = next((console for site, console in self._sites.items() if covers(site)), None)
        if not found:
            raise ValueError("it is not for this request and response, at any site that the roster is known to have")
        return found

    def verify(self, release: Signature) -> tuple[Accord, bytes]:
        """Raises unless a tap signed the release. It returns the accord that shows so, and the tap's key."""
        problem = f"the release lacks a valid signature by {release.signer!r} as a tap"
        return self._require(lambda accord: accord.key_of(release), problem)

    def verify_vouchers(self, vouchers: list[Signature]) -> None:
        """Raises unless two replicas signed them."""
        self._require(lambda accord: accord.are_vouchers(vouchers), "no two replicas vouch for the receipt's lane")

    def _require(self, check: Callable[[Accord], T | None], problem: str) -> tuple[Accord, T]:
        """Raises unless a check of signatures has a true result. It asks the console again first, since a signer may have a new key."""
        if (accord := self._accord) and (result := check(accord)):
            return accord, result
        with self._refreshing:
            if (accord := self._accord) and (result := check(accord)):  # another request has fetched the amendment meanwhile
                return accord, result
            try:
                self._refresh()
            except (ValueError, httpx2.HTTPError) as error:
                problem += f", and any new keys could not be fetched: {error}"
        if (accord := self._accord) and (result := check(accord)):
            return accord, result
        raise ValueError(problem)

    def recheck(self, every: float, tries: int = 3, timeout: float = 5) -> None:
        """Fetches the accord or the roster, unless it has done so within some seconds. If that fails, the console's last word stands."""
        with self._rechecking:
            if abs(time.time() - self._rechecked) >= every:  # The monotonic clock stops in a suspended machine.
                with suppress(ValueError, httpx2.HTTPError):
                    self._refresh(tries, timeout)
                self._rechecked = time.time()

    def recheck_aside(self, every: float) -> None:
        """Is like recheck, but does not wait."""
        if abs(time.time() - self._rechecked) >= every and not self._rechecking.locked():
            threading.Thread(target=self.recheck, args=(every,), daemon=True).start()

    def _adopt(self, encoded: str) -> None:
        accord = Accord(base64.b64decode(encoded))
        expect(accord.id == self._id, f"expected the accord {self._id.hex()}, but got another one, {accord.id.hex()}")
        if not self._accord or len(accord.versions) > len(self._accord.versions):
            self._accord = accord

    def _adopt_roster(self, encoded: str, accords: list[str | None]) -> None:
        roster = Roster(base64.b64decode(encoded))
        expect(roster.id == self._id, f"expected {self._id.hex()}, but got the roster {roster.id.hex()}")
        if roster.editions > self._editions:
            sites = {
                site: self._sites.get(site) or Console(site.console, site.accord.hex(), self._http_options, site) for site in roster.sites
            }
            for old, new in zip(self._sites.values(), sites.values(), strict=False):
                new._accord, old._url = old._accord, new._url  # The old one may be in use.
            for console in sites.values():
                console._register = self
            self._editions, self._sites = roster.editions, sites
        for console, accord in zip(self._sites.values(), accords, strict=False):
            with suppress(ValueError):  # The site's own console is then asked when it is needed.
                console._adopt(accord or "")

    def is_on_record(self, release: Signature) -> bool:
        """Reports whether the office says that a release's record is in its lane. The release says nothing about the text."""
        encoded = base64.b64encode(b"\x07release" + release.signed + release.value).decode()
        try:
            response = self._call("POST", "receipts", {"releases": [encoded]})
            return response.status_code == 200 and response.json()["receipts"][0]["status"] in ("committed", "sealed")
        except (ValueError, LookupError, TypeError, httpx2.HTTPError):
            return False

    def _call(self, method: str, name: str, body: object = None, tries: int = MAX_TRIES, timeout: float = 60) -> httpx2.Response:
        """If a site's console fails, it asks the register whether that has moved."""
        tried = self._url
        try:
            response = self._call_once(method, name, body, tries, timeout)
            if response.status_code == 200 or not self._has_moved_from(tried):
                return response
        except httpx2.HTTPError:
            if not self._has_moved_from(tried):
                raise
        return self._call_once(method, name, body, tries, timeout)

    def _has_moved_from(self, url: str) -> bool:
        if self._register:
            self._register.recheck(every=1)
        return self._url != url

    def _call_once(self, method: str, name: str, body: object, tries: int, timeout: float) -> httpx2.Response:
        for _ in range(tries):
            response = httpx2.request(method, f"{self._url}/{name}", json=body, timeout=timeout, **self._http_options)
            if response.status_code != 429:
                break
            time.sleep(1)
        return response

    def _refresh(self, tries: int = MAX_TRIES, timeout: float = 60) -> None:
        response = self._call("GET", "accord", tries=tries, timeout=timeout)
        is_json = response.status_code == 200 and response.content.startswith(b'{"')
        expect(is_json, f"{response.url} answered {response.status_code}, with no accord. Is that the address of the office's console?")
        served = response.json()
        if served.get("roster"):
            self._adopt_roster(served["roster"], served.get("accords") or [])
        else:
            self._adopt(served.get("accord", ""))
            self.retired = served.get("retired") or []
